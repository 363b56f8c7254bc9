package resources

import "testing"

func TestDefaultFollowsMemory(t *testing.T) {
	for memoryMebibytes, expected := range map[int64]int64{512: 128, 2048: 256, 4096: 1280, 8192: 3072, 1 << 20: 3072} {
		if actual := computeStateCacheBytes(memoryMebibytes<<20) >> 20; actual != expected {
			t.Errorf("%d MiB of memory give a cache of %d MiB, expected %d", memoryMebibytes, actual, expected)
		}
	}
	if alone, shared := GetStateCacheBytes(1), GetStateCacheBytes(1<<20); alone < shared || shared != minDefaultCacheBytes {
		t.Errorf("GetStateCacheBytes is %d for one process and %d for many, expected at least and exactly %d", alone, shared, minDefaultCacheBytes)
	}
}

func TestOtherCachesFollowMemory(t *testing.T) {
	for memoryMebibytes, expected := range map[int64]int64{512: 96, 2048: 102, 4096: 204, 8192: 384, 1 << 30: 384} {
		if actual := scaleBytes(384<<20, memoryMebibytes<<20) >> 20; actual != expected {
			t.Errorf("%d MiB of memory scale 384 MiB to %d, expected %d", memoryMebibytes, actual, expected)
		}
	}
}

func TestGatewayCacheLeavesMemoryForItsConnections(t *testing.T) {
	for connectionCount, expected := range map[int]int64{0: 3072, 34_000: 3072, 65_536: 2176, 100_000: 1166, 1_000_000: 1024} {
		if actual := LimitCacheForConnections(maxDefaultCacheBytes, connectionCount) >> 20; actual != expected {
			t.Errorf("connectionCount=%d gives a cache of %d MiB, expected %d", connectionCount, actual, expected)
		}
	}
	if actual := LimitCacheForConnections(minDefaultCacheBytes, 100_000); actual != minDefaultCacheBytes {
		t.Errorf("cacheBytes=%d became %d, expected no change", minDefaultCacheBytes, actual)
	}
	if byteCount := minGatewayCacheBytes + int64(DivideMemory(MaxDefaultClientBytes).ConnectionCount)*IdleConnectionBytes; byteCount > cacheAndConnectionBytes {
		t.Errorf("the cache and the default connections take %d bytes, expected at most %d", byteCount, int64(cacheAndConnectionBytes))
	}
}
