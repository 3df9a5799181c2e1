package sqlerror

// The errors of foreign keys.
const (
	CannotAddForeignKey           Code = 1215
	WrongForeignKeyDefinition     Code = 1239
	RowIsReferenced               Code = 1451
	MissingParentRow              Code = 1452
	CannotDropForeignKeyIndex     Code = 1553
	CannotTruncateParent          Code = 1701
	DuplicateInCascade            Code = 1761
	MissingParentTable            Code = 1824
	DuplicateForeignKeyName       Code = 1826
	CannotDropForeignKeyColumn    Code = 1828
	CannotDropParentColumn        Code = 1829
	SetNullOnRequiredColumn       Code = 1830
	CascadeTooDeep                Code = 3008
	ActionOnGeneratedColumn       Code = 3104
	CannotDropParent              Code = 3730
	VirtualForeignKeyColumn       Code = 3733
	MissingParentColumn           Code = 3734
	IncompatibleForeignKeyColumns Code = 3780
	MissingParentKey              Code = 6125
)

// The errors of CHECK constraints and generated columns.
const (
	SubqueryInGeneration        Code = 3102
	ValueForGeneratedColumn     Code = 3105
	UnsupportedGeneration       Code = 3106
	LaterGeneratedColumn        Code = 3107
	GenerationUsesColumn        Code = 3108
	AutoIncrementInGeneration   Code = 3109
	FunctionInGeneration        Code = 3763
	VariableInGeneration        Code = 3772
	NonBooleanCheck             Code = 3812
	ColumnCheckUsesOtherColumn  Code = 3813
	FunctionInCheck             Code = 3814
	SubqueryInCheck             Code = 3815
	VariableInCheck             Code = 3816
	AutoIncrementInCheck        Code = 3818
	UnknownColumnInCheck        Code = 3820
	ReferentialActionUnderCheck Code = 3823
	CheckUsesColumn             Code = 3959
)

// The errors of views.
const (
	ViewNotExplainable      Code = 1345
	WrongObjectType         Code = 1347
	IntoInView              Code = 1350
	VariableInView          Code = 1351
	InvalidView             Code = 1356
	CheckOptionNotUpdatable Code = 1368
	UnknownDefiner          Code = 1449
	ViewChangesDatabase     Code = 1450
	RecursiveView           Code = 1462
)
