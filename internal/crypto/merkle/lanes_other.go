//go:build !amd64

package merkle

var hasLanes = false

func compressLanes(*[laneCount]Hash, *[laneCount][laneBytes]byte, int) {
	panic("compress lanes: hasLanes is false")
}
