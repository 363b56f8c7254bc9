package admission

import (
	"container/list"
	"slices"
	"time"
)

// Every ageBlindPeriod-th turn of a client ignores RetryAge, which one user of a shared address can forge.
const ageBlindPeriod = 4

// Request is a client's submission of Count transactions. Admit and Refuse are called for consecutive ranges of
// them, from index 0 on, until each has had one call. Neither may call Limiter.Submit or Limiter.Update.
type Request struct {
	Client string
	Count  int
	// RetryAge, if positive, is the time since the client first sent transactions that it can no longer report as
	// refused. They precede its other requests, the oldest first, in most of its turns.
	RetryAge time.Duration
	// GetWeight, if not nil, returns the number of transactions as which the one with index counts once it is admitted.
	GetWeight func(index int) int
	// Admit lets the transactions from start to end proceed. Each unit of their weight needs one Limiter.Complete or
	// Limiter.Cancel.
	Admit func(start, end int)
	// Refuse ends the transactions from start to end, which may return after retryDelay.
	Refuse func(start, end int, retryDelay time.Duration)
}

func (r *Request) getWeight(index int) int {
	if r.GetWeight == nil {
		return 1
	}
	return r.GetWeight(index)
}

type queuedRequest struct {
	Request
	arrivedAt time.Time
	// weight is that of the first transaction. It stands for all, because each can take a decoding.
	weight int
	// The transactions below decidedCount have had their call, and those below takenCount have left the queue.
	decidedCount, takenCount int
}

func (r *queuedRequest) isTaken() bool { return r.takenCount == r.Count }

func compareFirstSendTimes(a, b *queuedRequest) int {
	return a.arrivedAt.Add(-a.RetryAge).Compare(b.arrivedAt.Add(-b.RetryAge))
}

// trimTaken removes the taken requests from both ends of requests.
func trimTaken(requests []*queuedRequest) []*queuedRequest {
	for len(requests) > 0 && requests[0].isTaken() {
		requests[0], requests = nil, requests[1:]
	}
	for last := len(requests) - 1; last >= 0 && requests[last].isTaken(); last-- {
		requests[last], requests = nil, requests[:last]
	}
	return requests
}

// clientQueue holds the requests of one client, oldest first, of which count transactions are queued.
type clientQueue struct {
	client string
	// retries holds those of requests that have a RetryAge. Neither slice has a taken request at an end.
	requests, retries []*queuedRequest
	count, turnCount  int
}

func (c *clientQueue) selectRequest(isNewestFirst bool) *queuedRequest {
	switch c.turnCount++; {
	case len(c.retries) > 0 && c.turnCount%ageBlindPeriod != 0:
		return c.retries[0]
	case isNewestFirst:
		return c.requests[len(c.requests)-1]
	}
	return c.requests[0]
}

// fairQueue serves its clients in round-robin order, one transaction at a time.
type fairQueue struct {
	// rotation holds a *clientQueue for each of clients, the next to be served first.
	rotation list.List
	clients  map[string]*list.Element
	// count is the number of queued transactions, and weight their estimated weight.
	count, weight int
}

func (q *fairQueue) countQueued(client string) int {
	element := q.clients[client]
	if element != nil {
		return element.Value.(*clientQueue).count
	}
	return 0
}

// listDemands returns the transactions of each client, queued or in flight, in no particular order.
func (q *fairQueue) listDemands(inFlight clientCounts) (demands []int) {
	for client, count := range inFlight {
		if q.clients[client] == nil {
			demands = append(demands, count)
		}
	}
	for client := range q.clients {
		demands = append(demands, q.countQueued(client)+inFlight[client])
	}
	return demands
}

// push adds request. If isNewestFirst is set, a client without other requests has the next turn.
func (q *fairQueue) push(request *queuedRequest, isNewestFirst bool) {
	element := q.clients[request.Client]
	if element == nil {
		element = q.rotation.PushBack(&clientQueue{client: request.Client})
		q.clients[request.Client] = element
		if isNewestFirst {
			q.rotation.MoveToFront(element)
		}
	}
	own := element.Value.(*clientQueue)
	own.requests = append(own.requests, request)
	if request.RetryAge > 0 {
		index, _ := slices.BinarySearchFunc(own.retries, request, compareFirstSendTimes)
		own.retries = slices.Insert(own.retries, index, request)
	}
	own.count += request.Count - request.takenCount
	q.count += request.Count - request.takenCount
	q.weight += (request.Count - request.takenCount) * request.weight
}

// take removes transactions and adds their weights to inFlight, until their total has reached budget or each queued
// client has share in flight. It returns their requests and that total.
func (q *fairQueue) take(
	budget int, isNewestFirst bool, inFlight clientCounts, share int,
) (requests []*queuedRequest, totalWeight int) {
	for skippedCount := 0; totalWeight < budget && skippedCount < len(q.clients); {
		element := q.rotation.Front()
		q.rotation.MoveToBack(element)
		own := element.Value.(*clientQueue)
		if inFlight[own.client] >= share {
			skippedCount++
			continue
		}
		skippedCount = 0
		request := own.selectRequest(isNewestFirst)
		if request.takenCount == request.decidedCount {
			requests = append(requests, request)
		}
		weight := request.getWeight(request.takenCount)
		inFlight[own.client] += weight
		totalWeight += weight
		q.remove(element, request, 1)
	}
	return requests, totalWeight
}

// trim removes the requests that arrived before deadline. While more than maxCount transactions remain, it also
// removes the oldest of each client above an equal share of maxCount. It returns the requests concerned.
func (q *fairQueue) trim(deadline time.Time, maxCount int) (requests []*queuedRequest) {
	share := maxCount / max(len(q.clients), 1)
	for element := q.rotation.Back(); element != nil; {
		previous, own := element.Prev(), element.Value.(*clientQueue)
		for own.count > 0 && (own.requests[0].arrivedAt.Before(deadline) || q.count > maxCount && own.count > share) {
			requests = append(requests, own.requests[0])
			q.remove(element, own.requests[0], own.requests[0].Count)
		}
		own.retries = slices.DeleteFunc(own.retries, (*queuedRequest).isTaken)
		element = previous
	}
	return requests
}

// remove takes at most maxCount transactions from request, which belongs to the client of element.
func (q *fairQueue) remove(element *list.Element, request *queuedRequest, maxCount int) {
	own := element.Value.(*clientQueue)
	count := min(maxCount, request.Count-request.takenCount)
	request.takenCount += count
	own.count -= count
	q.count -= count
	q.weight -= count * request.weight
	switch {
	case own.count == 0:
		q.rotation.Remove(element)
		delete(q.clients, own.client)
	case request.isTaken():
		own.requests, own.retries = trimTaken(own.requests), trimTaken(own.retries)
	}
}

// getAge returns the time for which the oldest request has been queued.
func (q *fairQueue) getAge(now time.Time) (age time.Duration) {
	for _, element := range q.clients {
		age = max(age, now.Sub(element.Value.(*clientQueue).requests[0].arrivedAt))
	}
	return age
}
