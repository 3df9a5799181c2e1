package temporal

import (
	"strings"
	"time"
)

// Layout is a format of STR_TO_DATE.
type Layout struct {
	format                        string
	HasDate, HasTime, HasFraction bool
	usesHalfDays                  bool
}

// layoutFields holds the field and the most digits of each specifier. Names have no digits.
var layoutFields = map[byte]struct{ index, maxLength int }{
	'Y': {yearField, 4}, 'y': {yearField, 2}, 'd': {dayField, 2}, 'e': {dayField, 2},
	'm': {monthField, 2}, 'c': {monthField, 2}, 'M': {monthField, 0}, 'b': {monthField, 0},
	'H': {hourField, 2}, 'k': {hourField, 2}, 'h': {hourField, 2}, 'I': {hourField, 2}, 'l': {hourField, 2},
	'p': {hourField, 0}, 'i': {minuteField, 2}, 's': {secondField, 2}, 'S': {secondField, 2},
	'f': {microsecondField, MaxScale},
}

var layoutExpander = strings.NewReplacer("%T", "%H:%i:%s", "%r", "%h:%i:%s %p")

// NewLayout reports false for a format with an unsupported specifier or only a part of a date.
func NewLayout(format string) (layout Layout, ok bool) {
	layout.format = layoutExpander.Replace(format)
	var hasField [len(fields{})]bool
	for _, part := range strings.Split(layout.format, "%")[1:] {
		field, found := layoutFields[(part + " ")[0]]
		if !found {
			return layout, false
		}
		hasField[field.index] = true
		layout.HasTime = layout.HasTime || field.index >= hourField
		layout.usesHalfDays = layout.usesHalfDays || startsWithAny(part, "hIl")
	}
	layout.HasDate, layout.HasFraction = hasField[yearField], hasField[microsecondField]
	isDateComplete := hasField[monthField] == layout.HasDate && hasField[dayField] == layout.HasDate
	return layout, isDateComplete && (layout.HasDate || layout.HasTime)
}

// Parse returns STR_TO_DATE(text, format). The date is arbitrary unless HasDate is set.
func (l Layout) Parse(text string) (wallClock time.Time, status Status) {
	var parsed fields
	if !l.HasDate {
		parsed[monthField], parsed[dayField] = 1, 1
	}
	halfDay, hasHour := 0, false
	for format := l.format; format != ""; format = format[1:] {
		if text = strings.TrimLeft(text, whitespace); text == "" {
			break
		}
		ok := true
		switch {
		case strings.HasPrefix(format, "%p"):
			name := strings.ToUpper(text[:min(2, len(text))])
			ok = l.usesHalfDays && (name == "AM" || name == "PM")
			halfDay, text, format = strings.Count(name, "P"), text[min(2, len(text)):], format[1:]
		case format[0] == '%':
			format = format[1:]
			hasHour = hasHour || layoutFields[format[0]].index == hourField
			text, ok = parsed.cutField(text, format[0])
		case !startsWithAny(format, whitespace):
			text, ok = strings.CutPrefix(text, format[:1])
		}
		if !ok {
			return wallClock, Invalid
		}
	}
	if l.usesHalfDays && hasHour {
		if parsed[hourField] < 1 || parsed[hourField] > 12 {
			return wallClock, Invalid
		}
		parsed[hourField] = parsed[hourField]%12 + 12*halfDay
	}
	if wallClock, status = parsed.toWallClock(); status == Valid && strings.TrimLeft(text, whitespace) != "" {
		status = Truncated
	}
	return wallClock, status
}

func (f *fields) cutField(text string, specifier byte) (rest string, ok bool) {
	field := layoutFields[specifier]
	if field.maxLength == 0 {
		f[monthField], rest = cutMonthName(text, specifier == 'b')
		return rest, f[monthField] != 0
	}
	if text, ok = strings.CutPrefix(text, "+"); ok {
		field.maxLength--
	}
	number, length, rest := cutNumber(text, field.maxLength)
	switch {
	case field.index == yearField && length <= 2:
		number = expandYear(number)
	case field.index == microsecondField:
		number, _, _ = cutFraction(text[:length])
	}
	f[field.index] = number
	return rest, length > 0
}

// cutMonthName reads a word. The month is 0 unless the word starts exactly one name.
func cutMonthName(text string, isAbbreviated bool) (month int, rest string) {
	rest = strings.TrimLeftFunc(
		text,
		func(character rune) bool { return character|0x20 >= 'a' && character|0x20 <= 'z' },
	)
	word := text[:len(text)-len(rest)]
	for candidate := time.January; candidate <= time.December; candidate++ {
		name := candidate.String()
		if isAbbreviated {
			name = name[:3]
		}
		if strings.EqualFold(word, name[:min(len(word), len(name))]) {
			if month != 0 {
				return 0, rest
			}
			month = int(candidate)
		}
	}
	return month, rest
}
