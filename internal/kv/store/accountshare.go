package store

import (
	"time"

	"github.com/hotsplit/hotsplit/internal/base/cpushare"
)

// submitWithinShare is submit, which a read of an account with MAX_STORE_SHARE reaches through
// the account's quota. While it waits, it holds no iterator and counts in no gate, so it delays no other account.
func (q *read) submitWithinShare() {
	if q.request.MaxStorePercent == 0 {
		q.submit()
		return
	}
	s := q.store
	share := cpushare.Share{AccountKey: q.request.AccountKey, Percent: q.request.MaxStorePercent}
	s.quotas.Submit(share, s.config.CPULimit, func(quota *cpushare.Quota) {
		if q.quota = quota; !s.enter() {
			q.Reject()
			return
		}
		defer s.tasks.Done()
		q.submit()
	})
}

func (q *read) chargeQuota(cost time.Duration) {
	if q.quota != nil {
		q.quota.Charge(cost)
	}
}
