package leak

// skippingDeskCount desks would skip in each round if all had a new tip. One desk whose attempt colluders have seen fail
// is then the sender of one in 25 retried tips, and several such desks hide each other.
const skippingDeskCount = 24

// maxSkipShare applies only to models of networks that are too small for the promise.
const maxSkipShare = 0.2

// ComputeSkipShare returns the share of the first attempts that senders must fail on purpose. Colluders can know why a desk must
// retry: they have dropped its cells, or seen them late. A healthy network has too few other failures to hide that (journal/causes-of-retries.md).
func ComputeSkipShare(network Network) float64 {
	return min(skippingDeskCount/(network.OnlineShare*network.DeskCount), maxSkipShare)
}
