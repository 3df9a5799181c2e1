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
