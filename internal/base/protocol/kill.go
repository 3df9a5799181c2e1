package protocol

import "time"

// Methods with which controllers relay requests between routers. Each response is wrapped in a ControllerReply.
const (
	MethodKill      Method = 90 // KillRequest, KillResult.
	MethodPollKills Method = 91 // PollKillsRequest, PollKillsResponse.

	MethodCollectActivity Method = 93 // ActivityRequest, Activity.
	MethodReportActivity  Method = 94 // Activity, ReportActivityResponse.

	MethodExchangeConnectionCounts Method = 96 // ConnectionCounts, ConnectionCounts.
)

// ConnectionReportInterval is how often a router repeats its ConnectionCounts, if it has any.
const ConnectionReportInterval = time.Second

// A connection id is its router's prefix, from 1 to MaxConnectionPrefix, followed by a
// counter of ConnectionCounterBits. It stays below 2^31, because some drivers read it as signed.
const (
	ConnectionCounterBits = 17
	MaxConnectionPrefix   = 1<<(31-ConnectionCounterBits) - 1
)
