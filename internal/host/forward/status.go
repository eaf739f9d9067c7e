package forward

import (
	"context"

	"treecast/client"
)

// refreshStatus gives entry its present status. A post replaces the tip at the webhook, which may have a later
// amendment from another desk, and then discards this desk's post of that. It waits for a node that does not answer.
func refreshStatus(ctx context.Context, node *client.Client, entry *client.Entry) {
	if entry.AuthorKey == "" || entry.Kind == client.KindRetraction || entry.Status == client.StatusRetracted {
		return
	}
	latest, err := repeatUntilAnswered(ctx, func(ctx context.Context) (client.Annotation, error) {
		if stored, err := node.GetMessage(ctx, entry.ID); err == nil {
			return stored.Annotation, nil
		}
		annotation, err := node.GetTipStatus(ctx, entry.AuthorKey)
		if err == nil && annotation.Status == client.StatusCorrected {
			// A node that was rolled back refuses the cursor, and may have only an earlier correction.
			_, err = node.ReadPage(ctx, entry.Cursor, 1)
		}
		return annotation, err
	})
	if err == nil && latest.Amendment != nil && latest.Amendment.ID != entry.ID {
		entry.Status, entry.Amendment = latest.Status, latest.Amendment
	}
}
