package sim

import (
	"cmp"
	"errors"
	"io"
	"slices"

	"github.com/bellhaven-pay/leasekv/internal/protocol/slot"
	"github.com/bellhaven-pay/leasekv/internal/shard/kv"
	"github.com/bellhaven-pay/leasekv/internal/shard/raft"
	"github.com/bellhaven-pay/leasekv/internal/shard/replica"
	"github.com/bellhaven-pay/leasekv/internal/sys/vfs"
)

const (
	pathBackupTaken         Path = "epoch/backup-taken"
	pathBackupRestored      Path = "epoch/backup-restored"
	pathLogRecovered        Path = "epoch/log-recovered"
	pathEpochRepeated       Path = "epoch/interrupted-and-repeated"
	pathCommittedWritesLost Path = "epoch/committed-entries-lost"
	pathOldLeaseAtStart     Path = "epoch/old-lease-stands-at-the-start"
)

// majorityLossProbability is the share of the runs that include a majority loss.
const majorityLossProbability = 0.15

var majorityLossPaths = []Path{
	pathBackupTaken, pathBackupRestored, pathLogRecovered, pathEpochRepeated, pathCommittedWritesLost, pathOldLeaseAtStart,
	getEventPath(raft.EventEpochFenced), getEventPath(raft.EventEpochStarted), getEventPath(raft.EventSuspended),
}

// majorityLoss destroys the majority of a converged shard, and performs the steps of leasekv recover
// or leasekv restore. Meanwhile a minority is cut off, with its data and possibly its lease.
type majorityLoss struct {
	*faultGenerator
	members raft.Membership
	// history is that of the epoch that ends.
	history raft.History
	// reachable holds the members that the operator's command can reach: a majority of the voters.
	reachable []*node
	// backup is nil in a recovery.
	backup *backupImage
	// disabledSlots is that of replica.Replica.StartEpoch. It rules out a backup.
	disabledSlots slot.Set
}

type backupImage struct {
	logTime raft.LogTime
	chunks  [][]byte
}

// simulateMajorityLoss returns an faultGenerator for the new epoch. It has the old images, so its faults can
// bring back the disks of the old epoch. It retries no old request, whose outcome the model lacks.
func (i *faultGenerator) simulateMajorityLoss() *faultGenerator {
	i.replaceEpoch()
	next := newFaultGenerator(i.cluster)
	next.images = i.images
	return next
}

// replaceEpoch destroys the majority, and runs until a new epoch has committed an entry.
func (i *faultGenerator) replaceEpoch(disabledSlots ...slot.Range) {
	// A transfer that began before the end of the faults may still be in progress.
	if !i.runUntil(i.scaleTimeout(0.5), func() bool { return i.findLeader() != nil }) {
		i.reportViolation(CheckLiveness, "the converged shard has lost its leader:%s", i.describeNodes())
	}
	d := &majorityLoss{faultGenerator: i, history: i.findLeader().process.replica.GetHistory(), disabledSlots: disabledSlots}
	d.members, _ = i.findLeader().process.replica.GetMembership()
	i.isStopped, i.hasDisabledSlots = false, len(disabledSlots) > 0
	if backup := d.takeBackup(); i.random.drawBool(0.4) && len(disabledSlots) == 0 {
		d.backup = backup
	}
	d.divergeLogs()
	d.destroyMajority()
	for isInterrupted := i.random.drawBool(0.4); !d.startEpoch(isInterrupted); isInterrupted = false {
		i.countPath(pathEpochRepeated)
	}
	i.waitForFirstCommit()
}

func (i *faultGenerator) waitForFirstCommit() {
	if !i.pollUntil(i.scaleTimeout(4), func() bool { return i.nextEpoch == nil }) {
		i.reportViolation(CheckLiveness, "the new epoch has committed no entry:%s", i.describeNodes())
	}
}

func (d *majorityLoss) listVoters() []*node {
	return slices.DeleteFunc(drawPermutation(d.random, d.nodes), func(n *node) bool { return !d.members.IsVoter(n.id) })
}

// callNode runs call on the event loop of n, and waits until it has called done.
func (d *majorityLoss) callNode(n *node, call func(target *replica.Replica, done func(error))) (err error) {
	isDone := false
	if d.runUntil(d.scaleTimeout(2), n.isLoaded) {
		n.postTask(func() { call(n.process.replica, func(result error) { isDone, err = true, result }) })
	}
	if !d.runUntil(d.scaleTimeout(2), func() bool { return isDone }) {
		d.reportViolation(CheckLiveness, "%v has not completed an operator's call:%s", n, d.describeNodes())
	}
	return err
}

func (d *majorityLoss) requireSuccess(name string, err error) {
	if err != nil {
		d.reportViolation(CheckProcessFailure, "%s: %v%s", name, err, d.describeNodes())
	}
}

// takeBackup copies a random voter during writes, and verifies that the copy includes every write
// that a client had observed before.
func (d *majorityLoss) takeBackup() *backupImage {
	span := d.scaleTimeout(0.05)
	d.scheduleWrites(10, span)
	d.runFor(d.random.drawUniform(0, span))
	startVersion, source := d.observedVersion, d.listVoters()[0]
	var minIndex, index raft.Index
	isConfirmed := d.pollUntil(d.scaleTimeout(2), func() bool {
		leader := d.findLeader()
		return leader != nil && d.callNode(leader, func(target *replica.Replica, done func(error)) {
			target.ConfirmIndex(func(confirmed raft.Index, err error) { minIndex = confirmed; done(err) })
		}) == nil
	})
	if !isConfirmed || !d.pollUntil(d.scaleTimeout(3), func() bool {
		source.postTask(func() { source.process.replica.RequestSnapshot(minIndex) })
		index = source.process.replica.GetStatus().SnapshotIndex
		return index >= minIndex
	}) {
		d.reportViolation(CheckLiveness, "%v has no snapshot for a backup at index %d:%s", source, minIndex, d.describeNodes())
	}
	reader, err := source.process.replica.OpenSnapshot(index)
	d.requireSuccess("open the snapshot", err)
	defer reader.Close()
	backup, state := &backupImage{logTime: reader.GetMetadata().Time}, kv.NewSeededState(d.seed)
	defer state.Close()
	for chunk, err := reader.ReadChunk(nil); !errors.Is(err, io.EOF); chunk, err = reader.ReadChunk(nil) {
		d.requireSuccess("read the snapshot", errors.Join(err, state.RestoreChunk(chunk)))
		backup.chunks = append(backup.chunks, chunk)
	}
	d.checkRead(source, startVersion, readModelKeys(state))
	d.countPath(pathBackupTaken)
	return backup
}

// divergeLogs leaves members that lack committed entries or hold uncommitted ones, and no request in progress.
func (d *majorityLoss) divergeLogs() {
	for range d.random.IntN(3) {
		d.captureImage()
		d.isolateNode(d.pickTarget(), d.drawDuration())
		d.scheduleWrites(5, d.scaleTimeout(0.05))
		d.runFor(d.drawDuration())
	}
	d.isStopped = true
	d.runFor(d.settings.RequestTimeout + d.scaleTimeout(0.1))
}

// destroyMajority damages the reachable voters until the intact ones are no majority.
func (d *majorityLoss) destroyMajority() {
	voters, quorum := d.listVoters(), d.members.CountQuorum()
	d.reachable = voters[d.random.IntN(len(voters)-quorum+1):]
	d.healLinks()
	d.cutLinks(d.scaleTimeout(drawElement(d.random, 0.01, 0.5, 1.1, 3)), d.involvesUnreachableNode)
	intactCount := d.random.IntN(quorum)
	if d.backup != nil {
		intactCount = 0
	}
	for position, n := range d.reachable[intactCount:] {
		n.isDamaged = true
		n.endProcess(exitPowerLoss, 0)
		image, hasImage := d.images[n]
		switch {
		case d.backup == nil && intactCount+position == 0:
			// A recovery needs one log.
			n.forcesRecovery = true
		case d.backup == nil && hasImage && d.random.drawBool(0.5):
			n.disk.RestoreCopy(dataDirectory, image, vfs.CopyOptions{})
		default:
			n.disk.Wipe(dataDirectory)
		}
	}
	if d.backup != nil {
		// A leader that reached the empty nodes would give them data, and the restore would be refused.
		d.cutLinks(never, d.involvesUnreachableNode)
	}
}

func (d *majorityLoss) involvesUnreachableNode(from, to *node) bool {
	return !slices.Contains(d.reachable, from) || !slices.Contains(d.reachable, to)
}

func (d *majorityLoss) fetchInventories() (inventories []replica.Inventory) {
	for _, n := range d.reachable {
		d.requireSuccess("inventory", d.callNode(n, func(target *replica.Replica, done func(error)) {
			inventory, err := target.GetInventory()
			inventories = append(inventories, inventory)
			done(err)
		}))
	}
	return inventories
}

// startEpoch fences the reachable members and seeds one. If isInterrupted, the seed loses power
// meanwhile. It reports whether the seed holds the new epoch.
func (d *majorityLoss) startEpoch(isInterrupted bool) bool {
	// The command follows the wall clock, which exceeds the epochs that no member remembers.
	epoch := d.newestTerm.GetEpoch() + 1
	inventories := d.fetchInventories()
	for _, inventory := range inventories {
		epoch = max(epoch, inventory.Status.Epoch+1)
	}
	history := d.history
	history.EpochID, history.AncestorLimit = d.drawHistoryID(), epoch
	if d.backup != nil && len(d.reachable) == len(d.members) {
		// leasekv restore fences every member, so it continues no epoch.
		history.AncestorLimit = 0
	}
	for position, n := range d.reachable {
		request := replica.FenceRequest{Epoch: epoch, History: history, DirectoryID: inventories[position].Status.DirectoryID, RequiresNoData: d.backup != nil}
		d.requireSuccess("fence", d.callNode(n, func(target *replica.Replica, done func(error)) { target.FenceEpoch(request, done) }))
		if d.random.drawBool(0.1) {
			n.endProcess(exitPowerLoss, 0)
		}
	}
	inventories = d.fetchInventories()
	best := 0
	for position := range inventories {
		if inventories[best].GetLastPosition().IsBefore(inventories[position].GetLastPosition()) {
			best = position
		}
	}
	seed := d.reachable[best]
	d.requireSuccess("start the epoch", d.callNode(seed, func(_ *replica.Replica, done func(error)) {
		done(d.seedEpoch(seed, epoch, inventories[best].GetLastPosition()))
	}))
	if isInterrupted {
		d.runFor(d.random.drawLogUniform(d.settings.DiskLatency/2, d.scaleTimeout(0.5)))
		seed.endProcess(drawElement(d.random, exitKill, exitPowerLoss), 0)
	}
	hasStarted := d.runUntil(d.scaleTimeout(1), func() bool { return seed.isLoaded() && !seed.process.replica.GetStatus().IsLogObsolete })
	if !hasStarted && !isInterrupted {
		d.reportViolation(CheckLiveness, "%v has not started epoch %d:%s", seed, epoch, d.describeNodes())
	}
	if hasStarted && d.backup != nil {
		d.runFor(d.drawDuration())
		d.healLinks()
	}
	return hasStarted
}

// seedEpoch runs on the event loop of seed, and tells the checker the state with which the epoch begins.
func (d *majorityLoss) seedEpoch(seed *node, epoch raft.Epoch, last raft.Position) error {
	if slices.ContainsFunc(d.nodes, (*node).isServing) {
		d.countPath(pathOldLeaseAtStart)
	}
	expected := d.findCommitted(last.Index)
	if last.Index < d.getCommitIndex() {
		d.countPath(pathCommittedWritesLost)
	}
	next := cmp.Or(d.nextEpoch, &epochStart{})
	next.index, next.seeds = max(epoch.GetMinIndex(), last.Index+raft.Epoch(1).GetMinIndex()), append(next.seeds, seed)
	d.nextEpoch = next
	if err := d.loadSeed(seed, epoch); err != nil {
		return err
	}
	state := readModelKeys(seed.process.replica.GetState())
	if d.backup == nil && expected != nil && expected.Term == last.Term && state != d.states[expected.version] {
		d.reportViolation(CheckDurability, "%v seeds the epoch with %q, expected %q", seed, state, d.states[expected.version])
	}
	next.state, next.unixExpiry = state, readUnixExpiryKey(seed.process.replica.GetState())
	return nil
}

func (d *majorityLoss) loadSeed(seed *node, epoch raft.Epoch) error {
	target := seed.process.replica
	var fenced []raft.NodeID
	version := raft.NewestFeatureVersion
	for _, n := range d.reachable {
		fenced, version = append(fenced, n.id), min(version, n.getBuildVersion())
	}
	if d.backup == nil {
		d.countPath(pathLogRecovered)
		return target.StartEpoch(epoch, d.members, fenced, raft.FeatureVersionBase, nil, d.disabledSlots...)
	}
	source, err := target.BeginImport(epoch, d.members, fenced, version, d.backup.logTime)
	if err != nil {
		return err
	}
	defer source.Close()
	for _, chunk := range d.backup.chunks {
		err = errors.Join(err, source.AddChunk(chunk))
	}
	if err := errors.Join(err, source.CommitSnapshot()); err != nil {
		return err
	}
	d.countPath(pathBackupRestored)
	if err := target.FinishImport(source); err != nil {
		return err
	}
	if actual := target.GetFeatureVersion(); actual < version {
		d.reportViolation(CheckDurability, "%v holds the backup at feature version %d, expected %d", seed, actual, version)
	}
	return nil
}
