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
