package syntax

import (
	"math"
	"strconv"

	"github.com/hotsplit/hotsplit/internal/base/sqlerror"
)

// maxStatementSeconds is MariaDB's limit on MAX_STATEMENT_TIME.
const maxStatementSeconds = 365 * 24 * 60 * 60

// AccountLimits is the WITH clause of CREATE USER and ALTER USER. Nil keeps a limit, and zero removes it.
type AccountLimits struct {
	MaxConnectionCount       *uint32
	MaxStatementMicroseconds *uint64
	MaxStorePercent          *uint32
}

func (p *parser) readAccountLimits(limits *AccountLimits) {
	for isFirst := true; ; isFirst = false {
		switch {
		case p.accept("MAX_USER_CONNECTIONS"):
			limits.MaxConnectionCount = new(p.readIntegerLimit("MAX_USER_CONNECTIONS", math.MaxUint32))
		case p.accept("MAX_STORE_SHARE"):
			limits.MaxStorePercent = new(p.readIntegerLimit("MAX_STORE_SHARE", 100))
		case p.accept("MAX_STATEMENT_TIME"):
			text := p.readText()
			seconds, err := strconv.ParseFloat(text, 64)
			if isValid := err == nil && seconds >= 0 && seconds <= maxStatementSeconds; !isValid {
				p.fail(sqlerror.New(sqlerror.Syntax, "MAX_STATEMENT_TIME is '%.40s': expected 0 to %d seconds", text, maxStatementSeconds))
			}
			limits.MaxStatementMicroseconds = new(uint64(max(math.Round(seconds*1e6), min(math.Ceil(seconds), 1))))
		case p.acceptAny("MAX_QUERIES_PER_HOUR", "MAX_UPDATES_PER_HOUR", "MAX_CONNECTIONS_PER_HOUR"):
			if p.readIntegerLimit("a limit per hour", math.MaxUint32) != 0 {
				p.fail(NewUnsupportedError("account limits per hour; use MAX_USER_CONNECTIONS, MAX_STATEMENT_TIME or MAX_STORE_SHARE"))
			}
		default:
			if isFirst {
				p.failAtToken("an account limit")
			}
			return
		}
	}
}

func (p *parser) readIntegerLimit(name string, maximum uint32) uint32 {
	text := p.readText()
	value, err := strconv.ParseUint(text, 10, 32)
	if err != nil || uint32(value) > maximum {
		p.fail(sqlerror.New(sqlerror.Syntax, "%s is '%.40s': expected an integer from 0 to %d", name, text, maximum))
	}
	return uint32(value)
}
