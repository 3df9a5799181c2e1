// Package protocol defines the messages that hotsplit sends between nodes and
// stores on disk.
//
// Field numbers are part of the released format: add fields, never renumber or
// reuse them. Run "make generate" after editing a .proto file.
package protocol

// FormatVersion is stamped on log segments, backups and connections. A data directory
// carries a version of package clusterversion instead.
const FormatVersion = 1

// ControllerPartitionID is the partition that holds the controller's state.
const ControllerPartitionID = 1

// MaxWriteRequestBytes limits the encoded size of one WriteRequest.
const MaxWriteRequestBytes = 32 << 20

// Method selects the handler of a frame. Values are part of the wire format.
type Method uint8

// Methods served by stores. The controller's methods start at 32.
const (
	MethodWrite     Method = 1  // WriteRequest, WriteResponse.
	MethodRead      Method = 2  // ReadRequest, ReadResponse.
	MethodAdmin     Method = 3  // AdminRequest, AdminResponse.
	MethodInspect   Method = 4  // InspectRequest, InspectResponse.
	MethodRaft      Method = 5  // RaftBatch, no response.
	MethodConfirm   Method = 6  // ConfirmRequest, ConfirmResponse.
	MethodSnapshot  Method = 7  // SnapshotRequest, SnapshotResponse.
	MethodMergeStep Method = 8  // MergeStepRequest, MergeStepResponse.
	MethodExport    Method = 16 // ExportRequest, ExportResponse.
)
