package protocol

// Limits of a ScanJoin: on its steps, on RankLimit.MaxRank, and on the columns of that limit.
const (
	MaxJoinSteps   = 8
	MaxRankLimit   = 1000
	MaxRankColumns = 16
)
