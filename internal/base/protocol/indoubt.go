package protocol

const (
	// MethodFindRecords is served by stores: FindRecordsRequest, FindRecordsResponse.
	MethodFindRecords Method = 110
	// MethodResolveInDoubt is served by controllers: ResolveInDoubtRequest, and a ResolveInDoubtResponse in a ControllerReply.
	MethodResolveInDoubt Method = 111
)

// InDoubtEventKind is the ClusterEvent.Kind that names the rows of a transaction whose primary key is in a lost partition.
const InDoubtEventKind = "in-doubt"
