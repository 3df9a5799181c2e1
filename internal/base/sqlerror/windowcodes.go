package sqlerror

// The errors of window frames, ROLLUP and regular expressions.
const (
	IllegalFrameStart       Code = 3584
	IllegalFrameEnd         Code = 3585
	IllegalFrame            Code = 3586
	RangeFrameOrderType     Code = 3587
	RangeFrameNeedsInterval Code = 3588
	RangeFrameNeedsNumber   Code = 3589
	NestedWindowFunction    Code = 3595
	IntervalInRowsFrame     Code = 3596
	GroupingOfNonKey        Code = 3602
	RegexpIndexOutOfBounds  Code = 3686
)
