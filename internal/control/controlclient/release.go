package controlclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hotsplit/hotsplit/internal/base/clusterversion"
	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// releaseCheckTimeout limits the wait of CheckRelease for seeds that do not answer.
const releaseCheckTimeout = 2 * time.Second

// CheckRelease returns clusterversion.ErrUnsupported if a seed or its cluster is below
// clusterversion.Oldest, and another error if no seed tells. The Client's pool must have no cluster yet.
func (c *Client) CheckRelease(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, releaseCheckTimeout)
	defer cancel()
	addresses := c.GetAddresses()
	results := make(chan error, len(addresses))
	for _, address := range addresses {
		go func() { results <- c.checkSeedRelease(ctx, address) }()
	}
	result := ErrUnavailable
	for range addresses {
		if err := <-results; errors.Is(err, clusterversion.ErrUnsupported) {
			return err
		} else if result != nil {
			result = err
		}
	}
	return result
}

func (c *Client) checkSeedRelease(ctx context.Context, address string) error {
	probe, err := c.ProbeController(ctx, address, &protocol.ProbeControllerRequest{})
	switch {
	case err != nil:
		return err
	case probe.GetIdentity().GetClusterId() == 0:
		return fmt.Errorf("%s: the controller has no cluster yet", address)
	case probe.Identity.FormatVersion == uint32(clusterversion.Oldest): // That release also serves earlier cluster versions.
		_, err = c.GetCatalog(ctx)
		return err
	}
	return checkVersion("controller "+address, probe.Identity.FormatVersion)
}

func checkVersion(subject string, versionField uint32) error {
	if version := clusterversion.Decode(versionField); version < clusterversion.Oldest {
		return fmt.Errorf("%s has version %d: %w", subject, version, clusterversion.ErrUnsupported)
	}
	return nil
}
