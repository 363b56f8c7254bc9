package state

const (
	// One Preload visits at most maxPreloadVisits leaves and stubs, and loads at most maxPreloadPages.
	maxPreloadVisits, maxPreloadPages = 1 << 15, 1024
	// entryBytes and pageFanout estimate the memory of an entry or a stub, and the items of a page.
	entryBytes, pageFanout = 144, 24
	// The tier that does not fit may fill 1/partialTierDivisor of the cache.
	partialTierDivisor = 4
)

// preloadStage is the step at which Preload continues.
type preloadStage uint8

const (
	loadingWholeTiers preloadStage = iota
	loadingPartialTier
	reservingMemory
	preloadFinished
)

// Preload does the next part of warming the cache, and returns false once none is left. It loads the tiers
// that fit in the cache together, which for a small state are all. For a larger one it continues with the
// lowest keys of the next tier, and then allocates the memory that misses will fill. Calls must follow
// FinishRecovery and not be concurrent.
func (d *Database) Preload() (hasMore bool) {
	minTier, targetBytes := uint8(0), d.options.CacheBytes*7/8
	for byteCount := d.nodes.leafCount.Load() * entryBytes; byteCount > d.options.CacheBytes; byteCount /= pageFanout {
		minTier++
	}
	switch {
	case d.preloadStage == loadingWholeTiers:
		hasMore = d.preloadTiers(minTier, targetBytes)
	case d.preloadStage == preloadFinished || minTier == 0:
		return false
	case d.preloadStage == loadingPartialTier:
		hasMore = d.preloadTiers(minTier-1, d.options.CacheBytes/partialTierDivisor)
	default:
		entryCount := targetBytes / entryBytes
		hasGrown := d.nodes.branchSlots.grower.growTowards(entryCount)
		hasMore = d.nodes.recordSlots.grower.growTowards(entryCount*(entryBytes-branchBytes)/recordSlotBytes) || hasGrown
	}
	if !hasMore {
		d.preloadStage, d.preloadCursor = d.preloadStage+1, Key{}
	}
	return true
}

// preloadTiers loads the next few pages of minTier and above, unless the cache holds maxBytes. It returns
// false once there are no more.
func (d *Database) preloadTiers(minTier uint8, maxBytes int64) (hasMore bool) {
	if d.nodes.countLiveBytes() >= maxBytes {
		return false
	}
	var requests []pageRequest
	maxPageCount := int(min(maxPreloadPages, 1+maxBytes/(pageFanout*entryBytes)))
	visitCount, start := 0, d.preloadCursor
	// The cursor stops at the first page with references, whose stubs the next call must visit.
	isCursorFixed := false
	d.scanResident(&start, func(_ edge, node nodeID) bool {
		if visitCount++; !isCursorFixed {
			d.preloadCursor = *d.nodes.getKey(node)
		}
		if d.nodes.isStub(node) {
			if found := d.nodes.getStub(node); found.tier >= minTier {
				requests, isCursorFixed = append(requests, pageRequest{node: node, stub: found}), isCursorFixed || found.tier > minTier
			}
		}
		return visitCount < maxPreloadVisits && len(requests) < maxPageCount
	})
	_, err := d.loadPages(requests)
	return err == nil && (len(requests) > 0 || visitCount == maxPreloadVisits)
}
