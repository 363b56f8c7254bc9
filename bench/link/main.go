// Command link measures the delay that one link adds to messages of typical sizes and rates, beyond its least
// delay, and the CPU time of both ends. Run it on both hosts, for example under bench/wan:
//
//	link -host '{host}' -sender 10.0.0.1 -receiver 10.0.0.2
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// warmup is not measured, and drainTime follows the last message.
	warmup, drainTime = 4 * time.Second, 2 * time.Second
	lateDelay         = 100 * time.Millisecond
	basePort          = 9000
)

// pattern is the traffic of linkCount links, each with Poisson arrivals.
type pattern struct {
	name              string
	byteCount         int
	messagesPerSecond float64
	linkCount         int
}

// patternSets holds the traffic of network W's links, and the rates of one node of A on each lane.
var patternSets = map[string][]pattern{
	"w": {
		{"approval", 250, 2, 32}, {"vote", 250, 25, 8}, {"batch", 1700, 15, 8},
		{"proposal", 10_000, 0.5, 64}, {"chunk", 42_000, 1, 16},
	},
	"a-control": {{"vote", 250, 50, 100}},
	"a-bulk":    {{"batch", 14_000, 1.5, 64}},
}

var (
	host         = flag.String("host", "", "this host's address")
	senderHost   = flag.String("sender", "", "the sender's address")
	receiverHost = flag.String("receiver", "", "the receiver's address")
	duration     = flag.Duration("duration", 20*time.Second, "length of the measurement")
	patternName  = flag.String("patterns", "w", "w, a-control or a-bulk")
	stripeCount  = flag.Int("connections", 1, "connections of each link, which carry its messages in turn")
)

func main() {
	flag.Parse()
	err := run()
	if err != nil {
		fmt.Fprintln(os.Stderr, "link:", err)
		os.Exit(1)
	}
}

func run() error {
	patterns := patternSets[*patternName]
	if patterns == nil || *stripeCount < 1 || *host != *senderHost && *host != *receiverHost {
		return errors.New("expected known -patterns, positive -connections, and a -host that is -sender or -receiver")
	}
	connectionCount := 0
	for _, p := range patterns {
		connectionCount += p.linkCount * *stripeCount
	}
	ctx, cancel := context.WithTimeout(context.Background(), warmup+*duration+drainTime)
	defer cancel()
	if *host == *senderHost {
		return runSender(ctx, patterns, connectionCount)
	}
	return runReceiver(ctx, patterns, connectionCount)
}

func runSender(ctx context.Context, patterns []pattern, connectionCount int) error {
	endTime := time.Now().Add(warmup + *duration)
	send, err := dialReceivers(ctx, connectionCount)
	if err != nil {
		return err
	}
	linkIndex := 0
	for patternIndex, p := range patterns {
		for range p.linkCount {
			firstConnection := linkIndex * *stripeCount
			linkIndex++
			go p.sendMessages(patternIndex, endTime, func(sequence int, message []byte) {
				send(firstConnection+sequence%*stripeCount, message)
			})
		}
	}
	fmt.Printf("sender_cores=%.3f\n", measureCores())
	<-ctx.Done()
	return nil
}

// sendMessages sends messages that begin with patternIndex and the time, until endTime.
func (p pattern) sendMessages(patternIndex int, endTime time.Time, send func(sequence int, message []byte)) {
	nextTime := time.Now()
	for sequence := 0; ; sequence++ {
		nextTime = nextTime.Add(time.Duration(rand.ExpFloat64() / p.messagesPerSecond * float64(time.Second)))
		if nextTime.After(endTime) {
			return
		}
		time.Sleep(time.Until(nextTime))
		message := make([]byte, p.byteCount)
		message[0] = byte(patternIndex)
		binary.BigEndian.PutUint64(message[1:], uint64(time.Now().UnixNano()))
		send(sequence, message)
	}
}

func runReceiver(ctx context.Context, patterns []pattern, connectionCount int) error {
	var mutex sync.Mutex
	delays, startTime := make([][]time.Duration, len(patterns)), time.Now().Add(warmup)
	minDelay := time.Hour
	err := startReceivers(ctx, connectionCount, func(message []byte) {
		sentAt := time.Unix(0, int64(binary.BigEndian.Uint64(message[1:])))
		delay := time.Since(sentAt)
		mutex.Lock()
		defer mutex.Unlock()
		minDelay = min(minDelay, delay)
		if sentAt.After(startTime) {
			delays[message[0]] = append(delays[message[0]], delay)
		}
	})
	if err != nil {
		return err
	}
	fmt.Printf("receiver_cores=%.3f\n", measureCores())
	<-ctx.Done()
	mutex.Lock()
	defer mutex.Unlock()
	for index, p := range patterns {
		sorted := slices.Sorted(slices.Values(delays[index]))
		if len(sorted) == 0 {
			return fmt.Errorf("no %s message arrived", p.name)
		}
		getMs := func(percent int) int64 { return (sorted[len(sorted)*percent/100] - minDelay).Milliseconds() }
		timelyCount, _ := slices.BinarySearch(sorted, minDelay+lateDelay)
		latePercent := 100 * float64(len(sorted)-timelyCount) / float64(len(sorted))
		fmt.Printf("%s=%d/%d/%.1f%% ", p.name, getMs(50), getMs(99), latePercent)
	}
	fmt.Println("(p50/p99 in ms, and the share above", lateDelay.String()+")")
	return nil
}

// measureCores returns the process's CPU use from the end of the warm-up for the duration.
func measureCores() float64 {
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	time.Sleep(warmup)
	before := getCPUTime()
	time.Sleep(*duration)
	return float64(getCPUTime()-before) / float64(*duration)
}
