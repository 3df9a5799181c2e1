package temporal

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// layouts holds the specifiers of DATE_FORMAT that package time has too.
var layouts = map[byte]string{
	'Y': "2006", 'y': "06", 'M': "January", 'b': "Jan", 'm': "01", 'c': "1", 'd': "02", 'e': "2",
	'H': "15", 'h': "03", 'I': "03", 'l': "3", 'i': "04", 's': "05", 'S': "05", 'p': "PM",
	'T': "15:04:05", 'r': "03:04:05 PM",
}

// Format returns DATE_FORMAT(wallClock, format).
func Format(wallClock time.Time, format string) string {
	var text []byte
	for index := 0; index < len(format); index++ {
		if format[index] != '%' || index == len(format)-1 {
			text = append(text, format[index])
		} else {
			index++
			text = appendField(text, wallClock, format[index])
		}
	}
	return string(text)
}

func appendField(text []byte, wallClock time.Time, specifier byte) []byte {
	if layout, found := layouts[specifier]; found {
		return wallClock.AppendFormat(text, layout)
	}
	switch specifier {
	case 'W':
		return append(text, GetWeekday(wallClock).String()...)
	case 'a':
		return append(text, GetWeekday(wallClock).String()[:3]...)
	case 'w':
		return strconv.AppendInt(text, int64(GetWeekday(wallClock)), 10)
	case 'k':
		return strconv.AppendInt(text, int64(wallClock.Hour()), 10)
	case 'f':
		return fmt.Appendf(text, "%06d", wallClock.Nanosecond()/1000)
	case 'j':
		return fmt.Appendf(text, "%03d", GetDayOfYear(wallClock))
	case 'D':
		day, suffix := wallClock.Day(), "th"
		if day/10 != 1 && day%10 <= 3 {
			suffix = []string{"th", "st", "nd", "rd"}[day%10]
		}
		return fmt.Appendf(text, "%d%s", day, suffix)
	case 'U', 'u', 'V', 'v':
		return fmt.Appendf(text, "%02d", GetWeek(wallClock, strings.IndexByte("UuVv", specifier)))
	case 'X', 'x':
		year, _ := GetYearWeek(wallClock, strings.IndexByte("Xx", specifier))
		return fmt.Appendf(text, "%04d", uint32(year))
	}
	return append(text, specifier)
}

// FormatTime returns TIME_FORMAT(duration, format). It reports false if format has a name or a number that needs a date.
func FormatTime(duration time.Duration, format string) (result string, ok bool) {
	var text []byte
	if duration < 0 {
		text = append(text, '-')
	}
	hours, clock := int(duration.Abs()/time.Hour), time.Time{}.Add(duration.Abs())
	for index := 0; index < len(format); index++ {
		if format[index] != '%' || index == len(format)-1 {
			text = append(text, format[index])
			continue
		}
		index++
		switch specifier := format[index]; specifier {
		case 'M', 'b', 'W', 'a', 'D', 'j', 'U', 'u', 'V', 'v', 'X', 'x', 'w':
			return "", false
		case 'Y':
			text = append(text, "0000"...)
		case 'y', 'm', 'd':
			text = append(text, "00"...)
		case 'c', 'e':
			text = append(text, '0')
		case 'H':
			text = fmt.Appendf(text, "%02d", hours)
		case 'k':
			text = strconv.AppendInt(text, int64(hours), 10)
		case 'T':
			text = clock.AppendFormat(fmt.Appendf(text, "%02d", hours), ":04:05")
		default:
			text = appendField(text, clock, specifier)
		}
	}
	return string(text), true
}
