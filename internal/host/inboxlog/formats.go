package inboxlog

import (
	"encoding/binary"

	"treecast/internal/host/diskformat"
)

var byteOrder = binary.BigEndian

// The kinds of files.
var (
	manifestFormat   = diskformat.Format{Magic: "TCmanif\n", Version: 4}
	segmentFormat    = diskformat.Format{Magic: "TCsegmt\n", Version: 2}
	indexFormat      = diskformat.Format{Magic: "TCindex\n", Version: 1}
	keyFileFormat    = diskformat.Format{Magic: "TCkeyfl\n", Version: 2}
	checkpointFormat = diskformat.Format{Magic: "TCchkpt\n", Version: 1}
	hiddenFormat     = diskformat.Format{Magic: "TChiddn\n", Version: 1}
	historyFormat    = diskformat.Format{Magic: "TChstry\n", Version: 1}
	renewedFormat    = diskformat.Format{Magic: "TCrenew\n", Version: 1}
	budgetsFormat    = diskformat.Format{Magic: "TCbudgt\n", Version: 1}
)
