package wait

// Mutex is a first-in, first-out lock that may be held across I/O. A goroutine that waits
// for a sync.Mutex would stop the virtual clock of a simulation, and with it that I/O.
type Mutex chan struct{}

// NewMutex returns an unlocked Mutex.
func NewMutex() Mutex { return make(Mutex, 1) }

// Lock implements sync.Locker.
func (m Mutex) Lock() { m <- struct{}{} }

// Unlock implements sync.Locker.
func (m Mutex) Unlock() { <-m }
