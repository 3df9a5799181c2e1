// Package rowlocks tests row locks through SQL on real clusters, and compares them with MySQL's.
package rowlocks
