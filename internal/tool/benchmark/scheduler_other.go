//go:build !linux

package benchmark

import (
	"errors"
	"time"
)

func listAllowedCores(int) ([]int, error) { return nil, nil }

func makeThreadRealTime(int) error { return errors.ErrUnsupported }

func sleepThread(duration time.Duration) { time.Sleep(duration) }
