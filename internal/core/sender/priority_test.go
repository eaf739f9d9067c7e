package sender_test

import (
	"testing"

	"treecast/internal/testutil/priority"
)

func TestMain(m *testing.M) { priority.RunLowest(m) }
