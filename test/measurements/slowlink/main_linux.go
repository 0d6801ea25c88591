// Command slowlink relays IP packets between two new TUN devices, link0 and link1, as a link with a rate, a
// delay and a drop-tail queue. Unlike a proxy it exposes TCP to them, and it needs no netem in the kernel.
// It imports nothing from the module.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const maxPacketBytes, maxPacketsInFlight = 1500, 1 << 16

// link describes each direction.
type link struct {
	megabitsPerSecond        float64
	roundTrip, maxQueueDelay time.Duration
}

type packet struct {
	content     []byte
	arrivalTime time.Time
}

func main() {
	var l link
	flag.Float64Var(&l.megabitsPerSecond, "mbit", 5, "rate in Mbit/s, including IP headers")
	flag.DurationVar(&l.roundTrip, "round-trip", 200*time.Millisecond, "round trip time with empty queues")
	flag.DurationVar(&l.maxQueueDelay, "queue", 100*time.Millisecond, "queueing delay above which packets are dropped")
	flag.Parse()
	log.Fatal(l.relayPackets())
}

func (l *link) relayPackets() (err error) {
	var devices [2]*os.File
	for index := range devices {
		if devices[index], err = createDevice(fmt.Sprintf("link%d", index)); err != nil {
			return fmt.Errorf("create TUN device link%d: %w", index, err)
		}
	}
	failures := make(chan error)
	for index, source := range devices {
		inFlight := make(chan packet, maxPacketsInFlight)
		go func() { failures <- l.readPackets(source, inFlight) }()
		go writePackets(devices[1-index], inFlight)
	}
	return <-failures
}

func createDevice(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	return os.NewFile(uintptr(descriptor), name), unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

func (l *link) readPackets(device *os.File, inFlight chan<- packet) error {
	var idleTime time.Time
	for {
		content := make([]byte, maxPacketBytes)
		byteCount, err := device.Read(content)
		if err != nil {
			return err
		}
		now := time.Now()
		if queueDelay := max(idleTime.Sub(now), 0); queueDelay <= l.maxQueueDelay {
			idleTime = now.Add(queueDelay + time.Duration(float64(8*byteCount)*float64(time.Microsecond)/l.megabitsPerSecond))
			inFlight <- packet{content[:byteCount], idleTime.Add(l.roundTrip / 2)}
		}
	}
}

func writePackets(device *os.File, inFlight <-chan packet) {
	for next := range inFlight {
		time.Sleep(time.Until(next.arrivalTime))
		_, _ = device.Write(next.content) // A device that is down loses the packet.
	}
}
