package protocol

// Methods of the row locks, served by stores.
const (
	MethodLock      Method = 24 // LockRequest, LockResponse.
	MethodTakeLocks Method = 25 // TakeLocksRequest, TakeLocksResponse.
)
