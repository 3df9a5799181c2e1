package kvclient

import "context"

// RefreshSpan asks the directory for the routes of [start, end), within the budget of refreshes, until a page has no newer route.
// It serves a caller whose requests do not go to the partitions, and so meet no refusal.
func (c *Client) RefreshSpan(ctx context.Context, start, end []byte) (hasChanged bool) {
	versions := map[string]routeVersion{}
	for key := string(start); key < string(end); {
		entry := c.Routes.Find([]byte(key))
		if entry == nil {
			return hasChanged
		}
		versions[key], key = c.getRouteVersion([]byte(key)), entry.End
	}
	for key := string(start); key < string(end); {
		if previous := versions[key]; c.getRouteVersion([]byte(key)) == previous {
			pending := c.startRefresh([]byte(key), false)
			if pending == nil {
				return hasChanged
			}
			select {
			case <-pending.done:
			case <-ctx.Done():
				return hasChanged
			}
			if string(pending.start) < key {
				continue // That lookup was for an earlier page.
			} else if c.getRouteVersion([]byte(key)) == previous {
				return hasChanged
			}
		}
		entry := c.Routes.Find([]byte(key))
		if hasChanged = true; entry == nil {
			break
		}
		key = entry.End
	}
	return hasChanged
}
