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
	latest, _ := repeatUntilAnswered(ctx, func(ctx context.Context) (client.Annotation, error) { // A refusal leaves entry unchanged.
		if stored, err := node.GetMessage(ctx, entry.ID); err == nil {
			return stored.Annotation, nil
		}
		// A node that lacks entry may have been rolled back, and have only an earlier correction.
		if annotation, err := node.GetTipStatus(ctx, entry.AuthorKey); err != nil || annotation.Status == client.StatusRetracted {
			return annotation, err
		}
		return client.Annotation{}, nil
	})
	if latest.Status != "" {
		entry.Status, entry.Amendment = latest.Status, latest.Amendment
	}
}
