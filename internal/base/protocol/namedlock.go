package protocol

import "time"

// MethodChangeNamedLock is served by controllers: NamedLockRequest, and a NamedLock in a ControllerReply.
const MethodChangeNamedLock Method = 92

// NamedLockLease is how long the controller keeps a lock that is not renewed. A router closes
// the holder's connection after half of it.
const NamedLockLease = 20 * time.Second
