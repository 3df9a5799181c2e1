package protocol

// Methods with which controllers collect and serve the load history. Each response is wrapped in a ControllerReply.
const (
	MethodReportRouter    Method = 100 // RouterReport, RouterReportResponse.
	MethodGetOverview     Method = 101 // GetOverviewRequest, Overview.
	MethodListLoadSamples Method = 102 // ListLoadSamplesRequest, ListLoadSamplesResponse.
)
