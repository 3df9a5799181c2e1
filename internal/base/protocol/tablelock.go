package protocol

// AnyTableLockOwner is the TableLock.Owner of a lock that the snapshots of every client process must check. It needs cluster version 5.
// The owner of one process has a zero byte.
const AnyTableLockOwner = "*"
