package protocol

// MaxJoinSteps limits ScanJoin.Steps.
const MaxJoinSteps = 8
