package kvclient

import (
	"github.com/hotsplit/hotsplit/internal/base/hlc"
	"github.com/hotsplit/hotsplit/internal/data/expression"
)

func (c *Client) recordRouterTime(routerTime int64) { c.routerTime.Raise(hlc.Timestamp(routerTime)) }

// GetUpdateTimeLimits implements expression.UpdateTimeLimiter for the rows that the Client has read so far.
func (c *Client) GetUpdateTimeLimits() expression.UpdateTimeLimits {
	now := c.Config.Now()
	return expression.UpdateTimeLimits{
		Kept:     max(hlc.FromTime(now), c.Config.Pool.GetClock().Get(), c.routerTime.Get()).ToTime(),
		Advanced: now,
	}
}
