package temporal

import "time"

// CountDaysInMonth follows MySQL, for which the year 0 is not a leap year.
func CountDaysInMonth(year int, month time.Month) int {
	return time.Date(max(year, 1), month+1, 0, 0, 0, 0, 0, time.UTC).Day()
}

// GetDayNumber returns TO_DAYS(date), which is 1 for 0000-01-01.
func GetDayNumber(date time.Time) int {
	const unixEpochDayNumber = 719528
	if date.Year() == 0 && date.Month() <= time.February {
		return date.YearDay()
	}
	return int(date.Truncate(Day).Unix()/86400) + unixEpochDayNumber
}

func getFirstDayNumber(year int) int {
	return GetDayNumber(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC))
}

// GetDayOfYear counts from 1.
func GetDayOfYear(date time.Time) int { return GetDayNumber(date) - getFirstDayNumber(date.Year()) + 1 }

// GetWeekday is date.Weekday in MySQL's calendar.
func GetWeekday(date time.Time) time.Weekday { return time.Weekday((GetDayNumber(date) + 6) % 7) }

// The bits of the mode of WEEK.
const (
	weekStartsOnMonday = 1 << iota
	// weekCountsFromOne assigns the days before week 1 to the previous year, not to week 0.
	weekCountsFromOne
	// weekSwapsFirstWeekRule inverts this default: week 1 is the first with four days
	// if weeks start on Monday, and else the first complete one.
	weekSwapsFirstWeekRule

	// ISOWeekMode numbers weeks as ISO 8601 does.
	ISOWeekMode = weekStartsOnMonday | weekCountsFromOne
)

// getFirstWeekStart returns the day number on which week 1 of year starts.
func getFirstWeekStart(year, mode int) int {
	firstDay := getFirstDayNumber(year)
	daysIntoWeek := ((firstDay+6-mode&weekStartsOnMonday)%7 + 7) % 7
	acceptsFourDays := (mode&weekStartsOnMonday != 0) != (mode&weekSwapsFirstWeekRule != 0)
	if daysIntoWeek == 0 || acceptsFourDays && daysIntoWeek < 4 {
		return firstDay - daysIntoWeek
	}
	return firstDay - daysIntoWeek + 7
}

// GetWeek returns WEEK(date, mode).
func GetWeek(date time.Time, mode int) int {
	if mode&weekCountsFromOne != 0 {
		_, week := GetYearWeek(date, mode)
		return week
	}
	return (GetDayNumber(date) - getFirstWeekStart(date.Year(), mode) + 7) / 7
}

// GetYearWeek returns the parts of YEARWEEK(date, mode).
func GetYearWeek(date time.Time, mode int) (year, week int) {
	dayNumber := GetDayNumber(date)
	for year = date.Year() + 1; dayNumber < getFirstWeekStart(year, mode); {
		year--
	}
	return year, (dayNumber-getFirstWeekStart(year, mode))/7 + 1
}
