package outboxfile

import (
	"math/rand/v2"
	"time"

	"treecast/internal/host/diskio"
)

// The inodes of ext4 and Btrfs count a file's writes, so the excess over the uptime would count the requests. Scheduled writes are
// therefore preceded by decoys, at a rate that each process draws and never stores. The count is then uniform over a range of one per second.

// decoyDelay is the longest tick of the kernel's clock, within which ext4 counts only one write.
const decoyDelay = 10 * time.Millisecond

// decoyRates are probabilities. They are independent, or the difference of the two counts would show the requests.
type decoyRates struct{ outbox, nonce float64 }

func drawDecoyRates() decoyRates { return decoyRates{rand.Float64(), rand.Float64()} }

// writeDecoys repeats the first byte of pages that the scheduled write changes anyway, so the disk gets no further block.
func (file *File) writeDecoys() {
	hasWritten := false
	writeDecoy := func(opened diskio.File, rate float64, magic string, offset int64) {
		if opened != nil && rand.Float64() < rate {
			_, _ = opened.WriteAt([]byte{magic[0]}, offset) // The scheduled write reports a failure.
			hasWritten = true
		}
	}
	writeDecoy(file.opened, file.decoyRates.outbox, rootFormat.Magic, (1-file.layout.rootIndex)*rootSize)
	writeDecoy(file.nonce.opened, file.decoyRates.nonce, nonceFormat.Magic, 0)
	if hasWritten {
		time.Sleep(decoyDelay)
	}
}
