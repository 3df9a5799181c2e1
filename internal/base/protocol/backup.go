package protocol

import "time"

// MethodPin is served by stores: PinRequest, PinResponse.
const MethodPin Method = 17

// MaxBackupPause limits how long a backup can pause a store's writes.
const MaxBackupPause = 10 * time.Second
