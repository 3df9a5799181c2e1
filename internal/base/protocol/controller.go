package protocol

// Methods served by controllers. Each response is wrapped in a ControllerReply.
const (
	MethodRegisterStore         Method = 32 // RegisterStoreRequest, RegisterStoreResponse.
	MethodStoreHeartbeat        Method = 33 // StoreHeartbeatRequest, StoreHeartbeatResponse.
	MethodListRoutes            Method = 34 // ListRoutesRequest, ListRoutesResponse. Stores relay it.
	MethodGetCatalog            Method = 35 // GetCatalogRequest, GetCatalogResponse.
	MethodWatch                 Method = 36 // WatchRequest, WatchResponse.
	MethodSetPrivileges         Method = 37 // SetPrivilegesRequest, SetPrivilegesResponse.
	MethodAllocateAutoIncrement Method = 38 // AllocateAutoIncrementRequest, AllocateAutoIncrementResponse.
	MethodChangeSchema          Method = 39 // ChangeSchemaRequest, JobResponse.
	MethodChangePartitions      Method = 40 // ChangePartitionsRequest, JobResponse.
	MethodChangeStore           Method = 41 // ChangeStoreRequest, ControllerAck.
	MethodGetStatus             Method = 42 // GetStatusRequest, ClusterStatus.
	MethodListPartitions        Method = 43 // ListPartitionsRequest, ListPartitionsResponse.
	MethodListHotValues         Method = 44 // ListHotValuesRequest, ListHotValuesResponse.
	MethodListEvents            Method = 45 // ListEventsRequest, ListEventsResponse.
	MethodSetSettings           Method = 46 // ClusterSettings, ControllerAck.
	MethodProbeController       Method = 47 // ProbeControllerRequest, ProbeControllerResponse.
	MethodJoinController        Method = 48 // JoinControllerRequest, JobResponse.
	MethodRemoveController      Method = 49 // RemoveControllerRequest, JobResponse.
)
