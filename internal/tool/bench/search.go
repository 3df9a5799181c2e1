package bench

import (
	"context"
	"errors"
	"fmt"
)

// SearchHeldRate runs whole sales until the highest rate that held and the lowest
// that did not are within precision (such as 0.05) of each other. It leaves
// firstRate in steps that grow from precision to a factor of two, so that a good
// estimate takes two trials, then bisects. runTrial must start from fresh data.
// A trial with a wrong answer ends the search and is returned.
func SearchHeldRate(ctx context.Context, firstRate int, precision float64, runTrial func(ctx context.Context, rate int) (*Result, error)) (*Result, error) {
	const minRate = 10
	if !(precision >= 0.001 && precision <= 1) {
		return nil, fmt.Errorf("invalid --search-precision %v: expected 0.001 to 1", precision)
	}
	var best *Result
	heldRate, missedRate := 0, 0
	for rate, factor := firstRate, 1+precision; ; factor = min(factor*factor, 2) {
		result, err := runTrial(ctx, rate)
		switch {
		case err != nil:
			return nil, fmt.Errorf("trial at %d requests/s: %w", rate, err)
		case result.Violations.CountViolations() > 0:
			return result, nil
		case result.Summary.Held:
			best, heldRate = result, rate
		default:
			missedRate = rate
		}
		switch {
		case missedRate == 0:
			rate = max(int(float64(rate)*factor), rate+1)
		case heldRate == 0 && missedRate <= minRate:
			return nil, errors.New("no rate passed the gates")
		case heldRate == 0:
			rate = min(int(float64(rate)/factor)+1, rate-1)
		case float64(missedRate-heldRate) <= precision*float64(heldRate)+1:
			return best, nil
		default:
			rate = (heldRate + missedRate) / 2
		}
	}
}
