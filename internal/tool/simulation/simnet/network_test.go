package simnet

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAResetDiscardsTheDataOfAClosedHost(t *testing.T) {
	for isReset, expected := range map[bool]string{false: "handshake", true: ""} {
		network := New()
		sender := network.NewHost("sender")
		listener, err := network.NewHost("receiver").Listen("receiver:1")
		require.NoError(t, err)
		outgoing, err := sender.Dial(t.Context(), "receiver:1")
		require.NoError(t, err)
		incoming, err := listener.Accept()
		require.NoError(t, err)

		heal := network.Cut([]string{"sender"}, []string{"receiver"})
		_, err = outgoing.Write([]byte("handshake"))
		require.NoError(t, err)
		sender.Close()
		if isReset {
			network.ResetConnections("sender")
		}
		heal()
		received, err := io.ReadAll(incoming)
		require.NoError(t, err)
		require.Equal(t, expected, string(received))
	}
}
