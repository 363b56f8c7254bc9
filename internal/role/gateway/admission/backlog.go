package admission

import "time"

type arrival struct {
	arrivedAt time.Time
	count     int
}

// backlog counts transactions as if they were sealed in the order of their arrival. A lost transaction,
// or a copy that is answered early, therefore changes its age by only one arrival.
type backlog struct {
	arrivals []arrival
	count    int
}

func (b *backlog) addArrival(arrivedAt time.Time, count int) {
	b.arrivals = append(b.arrivals, arrival{arrivedAt, count})
	b.count += count
}

func (b *backlog) removeOldest() {
	b.count--
	if b.arrivals[0].count--; b.arrivals[0].count == 0 {
		b.arrivals = b.arrivals[1:]
	}
}

func (b *backlog) removeNewest() {
	b.count--
	lastIndex := len(b.arrivals) - 1
	if b.arrivals[lastIndex].count--; b.arrivals[lastIndex].count == 0 {
		b.arrivals = b.arrivals[:lastIndex]
	}
}

func (b *backlog) getAge(now time.Time) time.Duration {
	if b.count == 0 {
		return 0
	}
	return max(now.Sub(b.arrivals[0].arrivedAt), 0)
}
