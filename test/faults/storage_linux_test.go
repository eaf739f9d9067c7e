package faults

import (
	"bytes"
	"context"
	"io"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/testutil/networktest"
)

// P2, P3: a reader that keeps its cursor gets each tip once and in order, whatever happens to its node's disk.
func TestReaderGetsEachTipOnceAndInOrder(t *testing.T) {
	networktest.RunScenarios(t, slices.Concat(readErrors, liveBackups))
}

var readErrors = []Scenario{
	{Name: "ReadErrorsDuringRecovery", Spec: Spec{Relays: 6}, Run: func(network *Network, nodes Group) {
		desk := nodes[5]
		desk.WaitForTips(deliveryTimeout, nodes[1].BroadcastMany(4, feed)...)
		desk.Kill()
		desk.LaunchWithInjection(failingReads, append(desk.FindFiles(segmentFiles), desk.FindFiles("inbox/*.index")...)...)
		network.Poll(35*second, func() bool { return !desk.IsRunning() })
		desk.Kill()
		desk.Start()
		network.Check(len(desk.ReadMessages()) == 4, "the log has lost synced entries")
	}},
	{Name: "ReadErrorsOfAKeyFile", Spec: Spec{Relays: 6, History: 15 * second}, Run: func(_ *Network, nodes Group) {
		desk := nodes[5]
		nodes[:5].RestartWithRetention(24 * hour)
		nodes[5:].WaitForRemoval(nodes[1].BroadcastMany(20, feed)[19])
		desk.Restart()
		desk.Inject("pread64:error=ENOMEM", desk.FindFiles(keyFiles)...)
		refillLog(nodes[4])
		nodes[1].Broadcast(feed)
		desk.StopInjection()
	}},
	{Name: "ReadErrorsDuringARemoval", Spec: Spec{Relays: 6, Desks: 1}, Run: func(_ *Network, nodes Group) {
		desk := nodes[6]
		nodes[6:].RestartWithRetention(10 * second)
		nodes[6:].WaitForRemoval(nodes[1].BroadcastMany(20, feed)[19])
		desk.MayHaveGaps = true // Retention may remove entries that its reader could not read.
		desk.Inject(failingReads)
		nodes[1].BroadcastMany(20, feed)
		time.Sleep(37 * second)
		desk.StopInjection()
		time.Sleep(5 * second)
		desk.Restart()
		refillLog(nodes[4])
	}},
	{Name: "DamagedKeyFileAndLowerRetention", Spec: Spec{Relays: 6, Desks: 1}, Run: func(_ *Network, nodes Group) {
		desk := nodes[6]
		desk.EditConfig(func(settings *config.Node) { settings.RetentionBytes = 2 << 20 })
		desk.Restart()
		desk.WaitForTips(deliveryTimeout, broadcastInChannels(nodes[:4], 130, 60, largeFeed)...)
		time.Sleep(3 * second)
		desk.Stop()
		for _, path := range desk.FindFiles(keyFiles) {
			editFile(desk.Network, path, func(content []byte) { content[8192] ^= 1 })
		}
		desk.EditConfig(func(settings *config.Node) { settings.RetentionBytes = 1 << 20 })
		desk.Start()
		refillLog(nodes[4])
	}},
}

// refillLog makes relay fetch the history again, and gives it 10 s to offer that to its neighbors.
func refillLog(relay *Node) {
	relay.MayHaveGaps = true
	relay.Stop()
	relay.EraseLog()
	relay.Start()
	time.Sleep(10 * second)
}

func editFile(network *Network, path string, edit func(content []byte)) {
	content, err := os.ReadFile(path)
	network.CheckNoError(err)
	edit(content)
	network.CheckNoError(os.WriteFile(path, content, 0o600))
}

var liveBackups = []Scenario{
	{Name: "BackupDuringTheRemovalOfAllTips", Spec: Spec{Relays: 5, Desks: 1}, Run: func(_ *Network, nodes Group) {
		nodes[5:].RestartWithRetention(40 * second)
		tips := nodes[1].BroadcastMany(3, largeFeed)
		time.Sleep(15 * second)
		restore := startLiveBackup(nodes[5], "sort", "")
		nodes[5:].WaitForRemoval(tips[2])
		nodes[5].RecordDiskLoss()
		restore()
		nodes[1].BroadcastMany(2, feed)
	}},
	{Name: "BackupDuringTheRemovalOfAChannelsStart", Spec: Spec{Relays: 5, Desks: 1}, IsLong: true, Run: func(_ *Network, nodes Group) {
		nodes[5:].RestartWithRetention(90 * second)
		tips := nodes[1].BroadcastMany(3, largeFeed)
		time.Sleep(65 * second)
		nodes[5].WaitForTips(deliveryTimeout, nodes[1].Broadcast(feed))
		restore := startLiveBackup(nodes[5], "sort", "")
		nodes[5:].WaitForRemoval(tips[2])
		nodes[5].RecordDiskLoss()
		restore()
		nodes[5].Network.CheckNever(25*second, "the log is out of order", func() bool {
			return !slices.IsSortedFunc(nodes[5].ReadMessages(), func(left, right client.Entry) int { return int(left.Sequence) - int(right.Sequence) })
		})
	}},
	{Name: "BackupWhoseManifestPrecedesARemoval", Spec: Spec{Relays: 6, History: minute}, Run: func(_ *Network, nodes Group) {
		oldest := nodes[1].Broadcast(single)
		time.Sleep(35 * second)
		nodes[5].WaitForTips(deliveryTimeout, nodes[1].BroadcastMany(3, largeFeed)...)
		restore := startLiveBackup(nodes[5], "sort -r", "TCmanif\n")
		nodes[5:].WaitForRemoval(oldest)
		restore() // Without RecordDiskLoss, the reader's cursor must stay valid.
	}},
	{Name: "BackupDuringAKeyFlushAndALaterRestart", Spec: Spec{Relays: 13}, IsLong: true, Run: func(network *Network, nodes Group) {
		desk := nodes[12]
		load := nodes[:12].StartLoad(228, feed)
		desk.WaitForStatus("a key file is nearly due", func(status client.Status) bool { return status.Chain.ListedCount > 21_000 })
		restore := startLiveBackup(desk, "sort", "TCsegmt\n")
		network.WaitUntil(minute, "a key file exists", func() bool { return len(desk.ListFiles(keyFiles)) > 0 })
		load.Stop()
		time.Sleep(32 * second)
		desk.RecordDiskLoss()
		restore()
		desk.WaitForTips(deliveryTimeout, nodes[0].Broadcast(single))
		desk.Restart()
	}},
}

// startLiveBackup archives the running desk's data directory in the order of sortCommand, and stalls after
// the text marker. restore lets tar finish, and restarts the desk from the archive.
func startLiveBackup(desk *Node, sortCommand, marker string) (restore func()) {
	network := desk.Network
	reader, writer, err := os.Pipe()
	network.CheckNoError(err)
	defer writer.Close()
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 4096)
	network.CheckNoError(err)
	archiver := exec.Command("sh", "-c", "find . | LC_ALL=C "+sortCommand+" | tar --no-recursion --ignore-failed-read -b1 -cf - -T -")
	archiver.Dir, archiver.Stdout = desk.Config.DataDir, writer
	network.CheckNoError(archiver.Start())
	var archive bytes.Buffer
	for archive.Len() == 0 || !bytes.Contains(archive.Bytes()[max(archive.Len()-1024, 0):], []byte(marker)) {
		_, err := io.CopyN(&archive, reader, 512)
		network.CheckNoError(err)
	}
	return func() {
		time.Sleep(second)
		_, err := archive.ReadFrom(reader)
		network.CheckNoError(err)
		_ = archiver.Wait() // It reports the files that have changed.
		desk.Stop()
		extractor := exec.Command("sh", "-ec", `rm -r "$0"; mkdir "$0"; tar -C "$0" -xf -`, desk.Config.DataDir)
		extractor.Stdin = &archive
		network.CheckNoError(extractor.Run())
		desk.MayHaveGaps = true // The archive lacks entries that its manifest counts.
		desk.Start()
	}
}

// A node whose disk is full, slow or unreadable says so, and recovers by itself.
func TestNodeReportsAndOutlastsDiskFaults(t *testing.T) {
	networktest.RunScenarios(t, slices.Concat(diskWarnings, fullDisks))
}

var diskWarnings = []Scenario{
	{Name: "HangingSyncsOfTheLog", Spec: Spec{Relays: 6}, Run: func(_ *Network, nodes Group) {
		nodes[1].Broadcast(single)
		nodes[5].Inject(hangingSyncs)
		nodes[1:2].StartLoad(1, feed)
		nodes[5].WaitForWarning(75*second, "storage_failed")
		nodes[5].StopInjection()
	}},
	{Name: "HangingSyncOfTheNonceFile", Spec: Spec{Relays: 5}, Run: func(network *Network, nodes Group) {
		nodes[4].Inject(hangingSyncs, nodes[4].Config.KeyFile+".nonce")
		network.Check(nodes[4].Submit(single).Err != nil, "a submission was answered before its sync")
		nodes[4].WaitForWarning(20*second, "storage_failed")
		nodes[4].StopInjection()
	}},
	{Name: "SlowSyncsAreNoFailure", Spec: Spec{Relays: 6}, IsLong: true, Run: func(network *Network, nodes Group) {
		nodes.WaitForTips(deliveryTimeout, nodes[5].Broadcast(feed))
		nodes[:5].ForEach(func(node *Node) { node.Inject("fdatasync:delay_exit=4s", node.FindFiles("inbox/0*")...) })
		nodes[5:].StartLoad(1, feed)
		network.CheckNever(minute, "a relay warns with storage_failed", func() bool { return nodes[1].HasWarning("storage_failed") })
		nodes[:5].ForEach((*Node).StopInjection)
	}},
	{Name: "FailedReadsOfAReader", Spec: Spec{Relays: 5}, Run: func(_ *Network, nodes Group) {
		desk := nodes[4]
		desk.WaitForTips(deliveryTimeout, nodes[1].Broadcast(single))
		for _, injection := range []string{"openat:error=EMFILE", failingReads} {
			desk.Restart()
			desk.Inject(injection, desk.FindFiles(segmentFiles)...)
			reader := nodes[4:].StartClients(func(ctx context.Context, desk *Node) { _, _ = desk.Client.ReadPage(ctx, "", 0) })
			desk.WaitForWarning(10*second, "log_unreadable")
			desk.StopInjection()
			reader.Stop()
		}
	}},
	{Name: "UnopenableKeyFile", Spec: Spec{Relays: 5, History: 5 * second}, Run: func(_ *Network, nodes Group) {
		nodes[4:].WaitForRemoval(nodes[1].Broadcast(feed))
		nodes[4].Stop()
		nodes[4].LaunchWithInjection("openat:error=EIO", nodes[4].FindFiles(keyFiles)[0])
		nodes[4].WaitUntilReady(minute)
	}},
	{Name: "SlowReadsOfAKeyFile", Spec: Spec{Relays: 12}, IsLong: true, Run: func(network *Network, nodes Group) {
		desk, load := nodes[11], nodes.StartLoad(230, feed)
		network.WaitUntil(220*second, "a key file exists", func() bool { return len(desk.ListFiles(keyFiles)) > 0 })
		load.Stop()
		desk.Stop()
		desk.LaunchWithInjection("pread64:delay_enter=3ms", desk.FindFiles(keyFiles)...)
		desk.WaitUntilReady(30 * second)
	}},
	{Name: "SlowReadsAfter12000MissedTips", Spec: Spec{Relays: 11}, IsLong: true, Run: func(_ *Network, nodes Group) {
		desk := nodes[10]
		desk.Broadcast(anonymous)
		desk.Stop()
		load := nodes[:10].StartLoad(200, largeFeed)
		time.Sleep(minute)
		load.Stop()
		desk.Launch()
		desk.Inject("pread64:delay_enter=20ms")
		desk.WaitForStatus("it has caught up", func(status client.Status) bool { return !status.IsCatchingUp })
		desk.Network.CheckNoError(desk.SubmitUntilAnswered(25*second, anonymous).Err)
		desk.StopInjection()
	}},
}

var fullDisks = []Scenario{
	{Name: "BurstExceedsTheDisk", Spec: Spec{Relays: 9, History: minute}, IsLong: true, Run: func(_ *Network, nodes Group) {
		relay := nodes[8]
		relay.MayHaveGaps = true
		relay.LimitDisk(2)
		relay.ExemptFromDeadline()
		load := nodes[4:5].StartLoad(16, largeFeed)
		time.Sleep(68 * second)
		relay.WaitForWarning(10*second, "storage_failed")
		load.Stop()
		time.Sleep(90 * second)
		relay.WaitForTips(minute, nodes[4].Broadcast(single))
	}},
	{Name: "FullDiskWithKeyFilesOf8Hours", Spec: Spec{Relays: 5, History: 30 * minute}, Run: func(_ *Network, nodes Group) {
		nodes[4:].RestartWithRetention(24 * hour)
		nodes[4].LimitDisk(4)
		offset := networktest.GetNextHourOffset() + 40*minute
		for index := range 8 {
			nodes.RestartAt(offset + time.Duration(index)*hour)
			nodes.WaitForTips(deliveryTimeout, nodes[1].BroadcastMany(20, selectChannel(largeFeed, index))...)
		}
		nodes[4].Stop()
		nodes[4].EditConfig(func(settings *config.Node) { settings.RetentionAge = 30 * minute })
		checkRetentionFreesFullDisk(nodes[4])
	}},
	{Name: "FullDiskWithAZeroedKeyFile", Spec: Spec{Relays: 12, History: 10 * second}, IsLong: true, Run: func(network *Network, nodes Group) {
		relay, path := nodes[11], ""
		relay.LimitDisk(16)
		load := nodes[:11].StartLoad(210, feed)
		network.WaitUntil(200*second, "a key file has 320 KiB", func() bool {
			return slices.ContainsFunc(relay.ListFiles(keyFiles), func(candidate string) bool {
				info, err := os.Stat(candidate)
				path = candidate
				return err == nil && info.Size() >= 320<<10
			})
		})
		relay.Stop()
		load.Stop()
		editFile(network, path, func(content []byte) { clear(content) })
		checkRetentionFreesFullDisk(relay)
	}},
	{Name: "FullDisksAtMostRelays", Spec: Spec{Relays: 8}, Run: func(network *Network, nodes Group) {
		for _, relay := range nodes[:7] {
			relay.LimitDisk(32)
		}
		nodes[:7].ForEach((*Node).KeepDiskFull)
		nodes[7:].StartLoad(1, client.Submission{Payload: largeFeed.Payload})
		network.CheckNever(minute, "the desk blames its firewall", func() bool { return nodes[7].HasWarning(client.WarningUDPBlocked) })
		nodes[:7].ForEach(func(relay *Node) { relay.WaitForWarning(minute, "storage_failed") })
		nodes.Kill()
	}},
}

func checkRetentionFreesFullDisk(relay *Node) {
	relay.MayHaveGaps = true
	filler, oldest := relay.FillDisk(0), relay.FindFiles(segmentFiles)[0]
	relay.Launch()
	relay.Network.WaitUntil(minute, "retention has removed a segment", func() bool { return !slices.Contains(relay.ListFiles(segmentFiles), oldest) })
	relay.Network.CheckNoError(os.Remove(filler))
}
