package node

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// The reasons for which a Router refuses a message before decoding it.
var (
	ErrUnknownType     = errors.New("unknown message type")
	ErrForbiddenSender = errors.New("role may not send message type")
	ErrTooLarge        = errors.New("message exceeds MaxBytes")
)

// Router is the table of routes, shared by every Env so that all admit the same messages. The zero
// value is empty. It is safe for concurrent use.
type Router struct {
	mutex  sync.RWMutex
	routes [256][]Route
}

// Register adds route. It panics if another Go type already uses the same wire.MessageType.
func (r *Router) Register(route Route) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	routes := r.routes[route.Spec.Type]
	if len(routes) > 0 && reflect.TypeOf(routes[0].New()) != reflect.TypeOf(route.New()) {
		panic(fmt.Sprintf("register route: %T and %T share message type %d", routes[0].New(), route.New(), route.Spec.Type))
	}
	r.routes[route.Spec.Type] = append(routes, route)
}

func (r *Router) getRoutes(messageType wire.MessageType) []Route {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.routes[messageType]
}

// Admit returns a route for a message of size bytes from the sender role, or ErrUnknownType,
// ErrForbiddenSender or ErrTooLarge. It needs only the frame header and does not allocate.
func (r *Router) Admit(sender peer.Role, messageType wire.MessageType, size int) (*Route, error) {
	routes := r.getRoutes(messageType)
	if len(routes) == 0 {
		return nil, ErrUnknownType
	}
	if size > routes[0].Spec.MaxBytes {
		return nil, ErrTooLarge
	}
	for index := range routes {
		if slices.Contains(routes[index].Senders, sender) {
			return &routes[index], nil
		}
	}
	return nil, ErrForbiddenSender
}

// Decode returns the message in payload, which it aliases, or an error wrapping wire.ErrMalformed.
func (r *Route) Decode(payload []byte) (Message, error) {
	message := r.New()
	return message, wire.Decode(payload, message)
}

// Deliver calls the handlers that accept the sender's role, in registration order.
func (r *Router) Deliver(sender peer.ID, message Message) {
	for _, route := range r.getRoutes(message.Spec().Type) {
		if slices.Contains(route.Senders, sender.Role) {
			route.Deliver(sender, message)
		}
	}
}
