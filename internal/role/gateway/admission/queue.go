package admission

import (
	"container/list"
	"time"
)

// Request is a client's submission of Count transactions. Admit and Refuse are called for consecutive ranges of
// them, from index 0 on, until each has had one call. Neither may call Limiter.Submit or Limiter.Update.
type Request struct {
	Client string
	Count  int
	// GetWeight, if not nil, returns the number of transactions as which the one with index counts once it is admitted.
	GetWeight func(index int) int
	// Admit lets the transactions from start to end proceed. Each unit of their weight needs one Limiter.Complete or
	// Limiter.Cancel.
	Admit func(start, end int)
	// Refuse ends the transactions from start to end, which may return after retryDelay.
	Refuse func(start, end int, retryDelay time.Duration)
}

// sumWeights returns the weight of the transactions from start to end.
func (r *Request) sumWeights(start, end int) (weight int) {
	if r.GetWeight == nil {
		return end - start
	}
	for index := start; index < end; index++ {
		weight += r.GetWeight(index)
	}
	return weight
}

type queuedRequest struct {
	Request
	arrivedAt time.Time
	// The transactions below decidedCount have had their call, and those below takenCount have left the queue.
	decidedCount, takenCount int
}

// clientQueue holds the requests of one client, oldest first, of which count transactions are queued.
type clientQueue struct {
	client   string
	requests []*queuedRequest
	count    int
}

// fairQueue serves its clients in round-robin order, one transaction at a time.
type fairQueue struct {
	// rotation holds a *clientQueue for each of clients, the next to be served first.
	rotation list.List
	clients  map[string]*list.Element
	count    int
}

func (q *fairQueue) countQueued(client string) int {
	if element := q.clients[client]; element != nil {
		return element.Value.(*clientQueue).count
	}
	return 0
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
	own.count += request.Count - request.takenCount
	q.count += request.Count - request.takenCount
}

// take removes transactions until none remain or their weight has reached targetWeight, and returns their requests.
func (q *fairQueue) take(targetWeight int, isNewestFirst bool) (requests []*queuedRequest, weight int) {
	for weight < targetWeight && q.count > 0 {
		element := q.rotation.Front()
		own := element.Value.(*clientQueue)
		index := 0
		if isNewestFirst {
			index = len(own.requests) - 1
		}
		request := own.requests[index]
		if request.takenCount == request.decidedCount {
			requests = append(requests, request)
		}
		q.rotation.MoveToBack(element)
		weight += request.sumWeights(request.takenCount, request.takenCount+1)
		q.remove(element, index, 1)
	}
	return requests, weight
}

// takeNewest removes transactions until their weight has reached maxCount, or getQuota for each client. It returns
// their requests and their weight.
func (q *fairQueue) takeNewest(maxCount int, getQuota func(client string) int) (requests []*queuedRequest, count int) {
	for element := q.rotation.Front(); element != nil && count < maxCount; {
		next, own := element.Next(), element.Value.(*clientQueue)
		for endCount := min(count+getQuota(own.client), maxCount); count < endCount && own.count > 0; {
			index := len(own.requests) - 1
			request := own.requests[index]
			if request.takenCount == request.decidedCount {
				requests = append(requests, request)
			}
			count += request.sumWeights(request.takenCount, request.takenCount+1)
			q.remove(element, index, 1)
		}
		element = next
	}
	return requests, count
}

// trim removes the requests that arrived before deadline. While more than maxCount transactions remain, it also
// removes the oldest of each client above an equal share of maxCount. It returns the requests concerned.
func (q *fairQueue) trim(deadline time.Time, maxCount int) (requests []*queuedRequest) {
	share := maxCount / max(len(q.clients), 1)
	for element := q.rotation.Back(); element != nil; {
		previous, own := element.Prev(), element.Value.(*clientQueue)
		for own.count > 0 && (own.requests[0].arrivedAt.Before(deadline) || q.count > maxCount && own.count > share) {
			requests = append(requests, own.requests[0])
			q.remove(element, 0, own.requests[0].Count)
		}
		element = previous
	}
	return requests
}

// remove takes at most maxCount transactions from the first or last request of a client.
func (q *fairQueue) remove(element *list.Element, index, maxCount int) {
	own := element.Value.(*clientQueue)
	request := own.requests[index]
	count := min(maxCount, request.Count-request.takenCount)
	request.takenCount += count
	own.count -= count
	q.count -= count
	switch {
	case own.count == 0:
		q.rotation.Remove(element)
		delete(q.clients, own.client)
	case request.takenCount < request.Count:
	case index == 0:
		own.requests[0], own.requests = nil, own.requests[1:]
	default:
		own.requests[index], own.requests = nil, own.requests[:index]
	}
}
