// Package fault injects clock, event loop, disk and link faults into one node, and records the
// intervals in which the node served lease reads. A node uses it only with --enable-faults.
package fault

import (
	"context"
	"errors"
	"os"
	"sync"
	"time"

	"github.com/bellhaven-pay/leasekv/internal/cluster/faultapi"
	"github.com/bellhaven-pay/leasekv/internal/node/diskio"
	"github.com/bellhaven-pay/leasekv/internal/node/transport"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/sys/clock"
	"github.com/bellhaven-pay/leasekv/internal/sys/eventloop"
)

// minStoppedClockSleep keeps the loop from spinning on a deadline that a stopped clock never reaches.
const minStoppedClockSleep = time.Millisecond

// Disk is the part of *diskio.Executor that injects faults.
type Disk interface {
	SetFaults(faults diskio.Faults)
	CountFaultedOperations() uint64
}

// Options configure an Interceptor.
type Options struct {
	Loop *eventloop.Loop
	// DataDirectory must be locked by this process.
	DataDirectory string
	Disk          Disk
	Seed          uint64
}

// Interceptor applies the Settings of one node. Its methods run on the event loop, except SetSettings.
type Interceptor struct {
	options           Options
	settings          faultapi.Settings
	clock             *clock.Faulty
	inbound, outbound *linkFilter
	record            *ServingRecord
	sharedRecordFile  *os.File
	laggedIterations  uint64
	// updateMutex keeps the stored and the applied settings in the same order.
	updateMutex sync.Mutex
}

// NewInterceptor applies the settings that the node's previous process stored, if any.
func NewInterceptor(options Options) (*Interceptor, error) {
	settings, err := loadSettings(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	record, err := openServingRecord(getRecordPath(options.DataDirectory))
	if err != nil {
		return nil, err
	}
	sharedRecordFile, err := openRecordFile(getSharedRecordPath(options.DataDirectory))
	if err != nil {
		return nil, errors.Join(err, record.Close())
	}
	interceptor := &Interceptor{
		options:  options,
		clock:    clock.NewFaulty(clock.System{}, settings.RawClock, settings.BootClock),
		inbound:  newLinkFilter(options.Loop, faultapi.DirectionIn, options.Seed),
		outbound: newLinkFilter(options.Loop, faultapi.DirectionOut, ^options.Seed),
		record:   record, sharedRecordFile: sharedRecordFile,
	}
	interceptor.applySettings(settings)
	return interceptor, nil
}

// Close releases the serving record. The loop must have stopped.
func (i *Interceptor) Close() error { return errors.Join(i.record.Close(), i.sharedRecordFile.Close()) }

// SetSettings validates, stores and applies settings. It must not be called on the event loop.
func (i *Interceptor) SetSettings(ctx context.Context, settings faultapi.Settings) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	i.updateMutex.Lock()
	defer i.updateMutex.Unlock()
	if err := storeSettings(i.options.DataDirectory, settings); err != nil {
		return err
	}
	return i.options.Loop.Call(ctx, func() { i.applySettings(settings) })
}

func (i *Interceptor) applySettings(settings faultapi.Settings) {
	i.settings = settings
	i.clock.SetDistortions(settings.RawClock, settings.BootClock)
	i.inbound.rules, i.outbound.rules = settings.Links, settings.Links
	i.options.Loop.SetClientsCut(settings.AreClientsCut)
	i.options.Disk.SetFaults(diskio.Faults(settings.Disk))
}

// GetStatus returns the settings and their effects.
func (i *Interceptor) GetStatus() faultapi.Status {
	counters := faultapi.Counters{
		LaggedIterations:      i.laggedIterations,
		FaultedDiskOperations: i.options.Disk.CountFaultedOperations(),
		Inbound:               i.inbound.counters,
		Outbound:              i.outbound.counters,
	}
	counters.RawClockOffset, counters.BootClockOffset = i.clock.GetOffsets()
	return faultapi.Status{Settings: i.settings, Counters: counters}
}

// GetClock returns the node's distorted clock.
func (i *Interceptor) GetClock() *clock.Faulty { return i.clock }

// FilterInbound returns a function that passes received frames to receive as the link rules permit.
func (i *Interceptor) FilterInbound(receive transport.FrameFunc) transport.FrameFunc {
	return i.inbound.wrapDelivery(receive)
}

// FilterOutbound returns a function that passes frames to send as the link rules permit.
func (i *Interceptor) FilterOutbound(send transport.FrameFunc) transport.FrameFunc {
	return i.outbound.wrapDelivery(send)
}

// WrapProcess returns a process function for Loop.Run that adds the loop lag to process, and
// converts its sleep from the node's clock to the host's.
func (i *Interceptor) WrapProcess(process func() time.Duration) func() time.Duration {
	return func() time.Duration {
		sleep := process()
		if rate := max(i.settings.RawClock.GetRate(), i.settings.BootClock.GetRate()); rate > 1 {
			sleep = time.Duration(float64(sleep) / rate)
		}
		if sleep > 0 && i.clock.IsRawStopped() {
			sleep = max(sleep, minStoppedClockSleep)
		}
		// The lag follows process, so it separates a round's send time from its acknowledgements.
		if lag := i.settings.LoopLag; lag > 0 {
			i.laggedIterations++
			time.Sleep(lag)
			sleep -= lag
		}
		return sleep
	}
}

// IsLagging reports whether WrapProcess delays each iteration.
func (i *Interceptor) IsLagging() bool { return i.settings.LoopLag > 0 }

// RecordLeaseRead records that a lease check of term passed on the last reading of GetClock.
// The clock must not be read between that check and this call.
func (i *Interceptor) RecordLeaseRead(term raft.Term) {
	i.record.AddCheck(term, i.clock.GetLastHostReading().Raw)
}
