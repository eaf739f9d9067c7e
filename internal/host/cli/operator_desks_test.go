package cli

import (
	"io"
	"strings"
	"testing"

	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/operator"
)

func TestUnprintedInvitationNamesTheRemedy(t *testing.T) {
	_, output := io.Pipe()
	_ = output.Close()
	err := printInvitation(output, operator.Issued{Desk: &operator.Desk{Name: "North"}, Invitation: &enrollment.Invitation{}})
	if err == nil || !strings.Contains(err.Error(), `rotate "North"`) {
		t.Errorf("the error is %v; expected the command for a new invitation", err)
	}
}
