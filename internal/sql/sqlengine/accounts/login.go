package accounts

import (
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"github.com/hotsplit/hotsplit/internal/base/protocol"
)

// FindLogin returns the most specific account of user that matches the client's
// address, and its SHA1(SHA1(password)), which is empty without a password.
// found is false if that account is locked.
func (a *Accounts) FindLogin(user, address string) (identity Identity, passwordHash []byte, found bool) {
	var best *protocol.Account
	for _, account := range a.listAccountsOfUser(user) {
		isBetter := best == nil || getSpecificity(account.Host) > getSpecificity(best.Host)
		if isBetter && !account.IsDormant && matchHost(account.Host, address) {
			best = account
		}
	}
	if best == nil || best.Locked {
		return Identity{}, nil, false
	}
	return Identity{getName(best), best.Id}, best.PasswordHash, true
}

// getSpecificity ranks single hosts above subnets, and those above patterns. A
// pattern ranks higher the later its first wildcard comes, and "%" lowest.
func getSpecificity(host string) int {
	const subnetRank, singleHostRank = 1 << 20, 2 << 20
	if subnet := parseSubnet(host); subnet.IsValid() {
		return subnetRank + subnet.Bits()
	}
	switch index := strings.IndexAny(host, "%_"); {
	case host == "%":
		return -1
	case index >= 0:
		return index
	}
	return singleHostRank
}

// parseSubnet reads "10.0.0.0/8" or "10.0.0.0/255.0.0.0". Any other host gives an invalid prefix.
func parseSubnet(host string) netip.Prefix {
	base, suffix, _ := strings.Cut(host, "/")
	if mask, err := netip.ParseAddr(suffix); err == nil {
		if bitCount, _ := net.IPMask(mask.AsSlice()).Size(); bitCount > 0 {
			suffix = strconv.Itoa(bitCount)
		}
	}
	if subnet, err := netip.ParsePrefix(base + "/" + suffix); err == nil && subnet == subnet.Masked() {
		return subnet
	}
	return netip.Prefix{}
}

var wildcardReplacer = strings.NewReplacer("%", ".*", "_", ".")

func matchHost(host, address string) bool {
	parsed, _ := netip.ParseAddr(address)
	if host == "%" || host == localHost && parsed.IsLoopback() || parseSubnet(host).Contains(parsed) {
		return true
	}
	isMatch, err := regexp.MatchString("(?i)^"+wildcardReplacer.Replace(regexp.QuoteMeta(host))+"$", address)
	return err == nil && isMatch
}
