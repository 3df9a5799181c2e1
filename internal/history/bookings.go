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

// Check returns the violations in the history.
func (h *Bookings) Check() Report {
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
			report.Addf(Doubled, "the final scan returned booking %+v twice", booking)
		case !wasAttempted:
			report.Addf(WrongValue, "the final scan returned booking %+v, which was never written", booking)
		case outcome == Refused:
			report.Addf(RefusedButPresent, "the final scan returned the refused booking %+v", booking)
		case isTaken:
			report.Addf(NotSerializable, "bookings %+v and %+v both found the room empty", other, booking)
		}
		byRoom[booking.Room], isPresent[booking] = booking, true
	}
	for _, attempt := range h.Attempts {
		if attempt.Outcome == Acknowledged && !isPresent[attempt.Booking] {
			report.Addf(Lost, "the final scan lacks the acknowledged booking %+v", attempt.Booking)
		}
	}
	return report
}
