package router

import (
	"fmt"
	"testing"

	"github.com/hotsplit/hotsplit/internal/tool/knownissue"
)

// The shedder gives each class one quota, so a seller in the hot one's class is refused as often.
func TestSellersHaveTheirOwnClasses(t *testing.T) {
	knownissue.Expect(t, "overloaded_router_refuses_other_sellers", func() error {
		classes := map[uint8]bool{}
		for seller := range 100 {
			class, _ := getStatementClass(kindSelect, fmt.Sprintf("SELECT total FROM orders WHERE seller_id = %d AND id = 1", seller))
			classes[class] = true
		}
		if len(classes) == 1 {
			return knownissue.NewViolation("the reads of 100 sellers share one quota")
		}
		return nil
	})
}
