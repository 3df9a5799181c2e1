package mysqlserver

// signalTask is a poller.Task that closes itself.
type signalTask chan struct{}

func (t signalTask) Run() { close(t) }

// WaitForReadyWork returns once the goroutines that are runnable, and then the commands that have arrived,
// have had their turn. It may be called only after a Session has been opened.
func (s *Server) WaitForReadyWork() {
	if s.yield(); s.poller != nil {
		ended := make(signalTask)
		s.poller.Defer(ended)
		<-ended
	}
}
