package client

import (
	"context"
	"net/http"
	"net/url"
)

// Exclusion is a saved query whose matches no watch has. Filter.AppliesExclusions removes them from other results too.
type Exclusion struct {
	Name  string `json:"name"`
	Query string `json:"query"`
	// HasWholeWords is as in Filter.
	HasWholeWords bool `json:"whole_words,omitempty"`
}

// ExclusionList is the response to GET /v1/exclusions.
type ExclusionList struct {
	Exclusions []Exclusion `json:"exclusions"`
}

// ListExclusions returns the exclusions in the order of their names.
func (client *Client) ListExclusions(ctx context.Context) ([]Exclusion, error) {
	list, err := getJSON[ExclusionList](ctx, client, "/v1/exclusions", nil)
	return list.Exclusions, err
}

// PutExclusion saves an exclusion for all users of the desk, and replaces the one with its name.
func (client *Client) PutExclusion(ctx context.Context, exclusion Exclusion) error {
	query := Filter{Match: exclusion.Query, HasWholeWords: exclusion.HasWholeWords}.newQuery()
	_, err := requestJSON[struct{}](ctx, client, http.MethodPut, "/v1/exclusions/"+url.PathEscape(exclusion.Name), query)
	return err
}

// RemoveExclusion erases an exclusion. An unknown name gives CodeNotFound.
func (client *Client) RemoveExclusion(ctx context.Context, name string) error {
	_, err := requestJSON[struct{}](ctx, client, http.MethodDelete, "/v1/exclusions/"+url.PathEscape(name), nil)
	return err
}
