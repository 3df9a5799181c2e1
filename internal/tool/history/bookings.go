package history

// Booking is a row that a transaction inserts only if it finds no row for the room.
type Booking struct {
	Room int64
	// ID is unique to an attempt.
	ID int64
}

// BookingAttempt is a transaction that found its room empty.
type BookingAttempt struct {
	Booking
	Outcome Outcome
}

// Bookings is the history of a test for write skew on a predicate.
type Bookings struct {
	Attempts []BookingAttempt
	// Final is a scan that started after every attempt had ended.
	Final []Booking
}

// Check returns the violations in the history. Their descriptions start with name.
func (h *Bookings) Check(name string) Report {
	var report Report
	outcomes := make(map[Booking]Outcome)
	for _, attempt := range h.Attempts {
		outcomes[attempt.Booking] = attempt.Outcome
	}
	byRoom := make(map[int64]Booking)
	isPresent := make(map[Booking]bool)
	for _, booking := range h.Final {
		outcome, wasAttempted := outcomes[booking]
		other, isTaken := byRoom[booking.Room]
		switch {
		case isPresent[booking]:
			report.Addf(Doubled, "%s: the final scan returned %+v twice", name, booking)
		case !wasAttempted:
			report.Addf(WrongValue, "%s: the final scan returned %+v, which was never written", name, booking)
		case outcome == Refused:
			report.Addf(RefusedButPresent, "%s: the final scan returned the refused %+v", name, booking)
		case isTaken:
			report.Addf(NotSerializable, "%s: %+v and %+v both found the room empty", name, other, booking)
		}
		byRoom[booking.Room], isPresent[booking] = booking, true
	}
	for _, attempt := range h.Attempts {
		if attempt.Outcome == Acknowledged && !isPresent[attempt.Booking] {
			report.Addf(Lost, "%s: the final scan lacks the acknowledged %+v", name, attempt.Booking)
		}
	}
	return report
}
