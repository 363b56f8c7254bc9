//go:build !amd64

package merkle

var hasLanes, hasPairs bool

func compressLanes(*[laneCount]Hash, *[laneCount][laneBytes]byte, int) {
	panic("compress lanes: hasLanes is false")
}

func compressPair(*[2]Hash, *[2][laneBytes]byte, int) { panic("compress pair: hasPairs is false") }
