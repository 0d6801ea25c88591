package budget

import (
	"container/list"
	"net"
	"net/http"
	"net/netip"
	"sync"
)

// Listener bounds the open connections of an http.Server, whose ConnState must be TrackState.
// When it is full, the host with the most connections gives one up for a new one: that which has been idle
// longest or, if none is idle and the new one is from a host with fewer, that which became active last.
type Listener struct {
	net.Listener

	mutex sync.Mutex
	usage Usage
	hosts map[netip.Prefix]*hostConnections
}

// hostConnections holds lists of *connection, in the order in which they entered that state.
type hostConnections struct{ idle, active list.List }

func (h *hostConnections) countConnections() int { return h.idle.Len() + h.active.Len() }

// connection is an accepted socket. The mutex of its listener guards queue and element.
type connection struct {
	net.Conn
	listener *Listener
	host     netip.Prefix
	// queue is the list that holds element. It is nil once the connection no longer counts.
	queue   *list.List
	element *list.Element
}

// connectionAddress is the local address of a connection. It leads TrackState to the
// connection through any wrapper, such as a tls.Conn.
type connectionAddress struct {
	net.Addr
	connection *connection
}

// NewListener returns a listener with at most capacity open connections.
func NewListener(listener net.Listener, capacity int64) *Listener {
	return &Listener{Listener: listener, usage: Usage{Name: "connections", Capacity: capacity}, hosts: map[netip.Prefix]*hostConnections{}}
}

// GetUsage returns the current use of the listener.
func (l *Listener) GetUsage() Usage {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.usage
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		host, _ := IdentifyHost(socket.RemoteAddr().String())
		accepted := &connection{Conn: socket, listener: l, host: host}
		evicted := l.addConnection(accepted)
		if evicted != nil {
			_ = evicted.Close() // Its server may have closed it already.
		}
		if evicted != accepted {
			return accepted, nil
		}
	}
}

// addConnection returns the connection to close, if any. That may be accepted itself.
func (l *Listener) addConnection(accepted *connection) (evicted *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	own := l.hosts[accepted.host]
	if own == nil {
		own = &hostConnections{}
		l.hosts[accepted.host] = own
	}
	accepted.queue, accepted.element = &own.idle, own.idle.PushBack(accepted)
	l.usage.Used++
	if l.usage.Used <= l.usage.Capacity {
		return nil
	}
	l.usage.RefusalCount++
	largest := own
	for _, other := range l.hosts {
		if other.countConnections() > largest.countConnections() {
			largest = other
		}
	}
	if largest.idle.Len() > 0 {
		return largest.idle.Front().Value.(*connection)
	}
	return largest.active.Back().Value.(*connection)
}

// TrackState is the ConnState of a server. It ignores a socket that is not from a Listener.
func TrackState(socket net.Conn, state http.ConnState) {
	address, isTracked := socket.LocalAddr().(connectionAddress)
	if !isTracked {
		return
	}
	c := address.connection
	c.listener.mutex.Lock()
	defer c.listener.mutex.Unlock()
	if c.queue == nil {
		return
	}
	c.queue.Remove(c.element)
	c.queue = &c.listener.hosts[c.host].idle
	if state == http.StateActive {
		c.queue = &c.listener.hosts[c.host].active
	}
	c.element = c.queue.PushBack(c)
}

func (c *connection) LocalAddr() net.Addr { return connectionAddress{c.Conn.LocalAddr(), c} }

func (c *connection) Close() error {
	l := c.listener
	l.mutex.Lock()
	if c.queue != nil {
		c.queue.Remove(c.element)
		c.queue = nil
		l.usage.Used--
		if l.hosts[c.host].countConnections() == 0 {
			delete(l.hosts, c.host)
		}
	}
	l.mutex.Unlock()
	return c.Conn.Close()
}
