package api

import (
	"net/http"
	"net/url"
	"strings"

	"treecast/client"
	"treecast/internal/host/query"
	"treecast/internal/host/store"
)

const exclusionPathPrefix = "/v1/exclusions/"

func (handler *handler) serveExclusionList(writer http.ResponseWriter, _ *http.Request, _ url.Values) error {
	stored, err := handler.log.ListWatches()
	if err != nil {
		return err
	}
	list := client.ExclusionList{Exclusions: []client.Exclusion{}}
	for _, rule := range stored {
		if rule.IsExclusion {
			list.Exclusions = append(list.Exclusions, client.Exclusion{Name: rule.Name, Query: rule.Query, HasWholeWords: rule.Syntax == query.SyntaxWholeWords})
		}
	}
	writeJSON(writer, http.StatusOK, list)
	return nil
}

func (handler *handler) serveExclusionCreation(writer http.ResponseWriter, request *http.Request, parameters url.Values) error {
	created, err := parseWatch(strings.TrimPrefix(request.URL.Path, exclusionPathPrefix), parameters)
	if err != nil {
		return err
	}
	created.IsExclusion = true
	return handler.serveWatchChange(writer, func([]*parsedWatch) error { return handler.log.PutWatch(created) })
}

func (handler *handler) serveExclusionRemoval(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	name := strings.TrimPrefix(request.URL.Path, exclusionPathPrefix)
	return handler.serveWatchChange(writer, func([]*parsedWatch) error {
		existed, err := handler.log.RemoveWatch(store.Watch{Name: name, IsExclusion: true})
		if err == nil && !existed {
			return newError(client.CodeNotFound, "this node has no exclusion named %.128q", name)
		}
		return err
	})
}
