package sqlerror

// Codes for queries whose structure is invalid.
const (
	UngroupedColumn             Code = 1055
	ColumnBesideAggregate       Code = 1140
	AggregateOrderWithoutGroups Code = 3029
	UnselectedOrderColumn       Code = 3065
	UnselectedOrderAggregate    Code = 3066
	RecursionWithoutUnion       Code = 3573
	RecursionWithoutSeed        Code = 3574
	AggregateInRecursion        Code = 3575
	OptionalRecursiveReference  Code = 3576
	IllegalRecursiveReference   Code = 3577
	WindowRedefinesPartitions   Code = 3581
	WindowInheritsFrame         Code = 3582
	WindowRedefinesOrder        Code = 3583
	DuplicateWindow             Code = 3591
	WindowOrderByPosition       Code = 3592
	IllegalWindowAlias          Code = 3594
)
