package router

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// startupRefusalDelay lets the clients of an ordinary start wait for it, within the 2 s of any request.
const startupRefusalDelay = 1900 * time.Millisecond

var errStarting = sqlerror.New(sqlerror.ServerUnavailable, "Server isn't available: this router is waiting for the "+
	"controllers to send the catalog and the partition map; retry, or run \"hotsplit status\"")
