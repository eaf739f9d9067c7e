package api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"treecast/client"
	"treecast/internal/format/message"
	"treecast/internal/host/inboxlog"
)

const (
	messagePathPrefix = "/v1/messages/"
	pinPathPrefix     = "/v1/pins/"
)

// PinStorage holds the copies of entries that outlive retention. *store.Store implements it.
type PinStorage interface {
	ListPins() ([]inboxlog.Entry, error)
	AddPin(entry inboxlog.Entry) error
	RemovePin(id message.ID) (existed bool, err error)
}

func parsePathID(request *http.Request, pathPrefix string) (message.ID, error) {
	id, err := message.ParseID(strings.TrimPrefix(request.URL.Path, pathPrefix))
	if err != nil {
		return id, newError(client.CodeInvalidRequest, "%v", err)
	}
	return id, nil
}

// findEntry is findMessage for the ID in the request's path.
func (handler *handler) findEntry(request *http.Request, pathPrefix string) (inboxlog.Entry, error) {
	id, err := parsePathID(request, pathPrefix)
	if err != nil {
		return inboxlog.Entry{}, err
	}
	return handler.findMessage(id)
}

// findMessage searches the log, the pins and the kept messages. A request to another node would show it this desk's interest.
func (handler *handler) findMessage(id message.ID) (inboxlog.Entry, error) {
	entry, exists, logErr := handler.log.FindEntry(id)
	if exists {
		return entry, nil
	}
	pins, err := handler.log.ListPins()
	if index := inboxlog.FindMessageIndex(pins, id); index >= 0 {
		return pins[index], nil
	}
	entry, exists, keptErr := handler.findKeptEntry(id)
	if exists {
		return entry, nil
	}
	return inboxlog.Entry{}, cmp.Or[error](logErr, err, keptErr,
		newError(client.CodeNotFound, "this node stores no message with this ID; it has not arrived, or retention has removed it"))
}

func writeEntry(writer http.ResponseWriter, entry inboxlog.Entry) {
	writer.Header().Set("Content-Type", "application/json")
	writeBatch(writer, append(new(entryEncoder).appendEntry(nil, entry), '\n'))
}

func (handler *handler) serveMessage(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	entry, err := handler.findEntry(request, messagePathPrefix)
	if err == nil {
		writeEntry(writer, entry)
	}
	return err
}

func (handler *handler) servePinList(writer http.ResponseWriter, _ *http.Request, parameters url.Values) error {
	filter, err := handler.parseFilter(parameters)
	if err != nil {
		return err
	}
	pins, err := handler.log.ListPins()
	if err != nil {
		return err
	}
	if !filter.isEmpty() {
		pins = slices.DeleteFunc(slices.Clone(pins), func(pin inboxlog.Entry) bool { return !filter.matchesPin(pin) })
	}
	var encoder entryEncoder
	buffer := []byte(`{"messages":[`)
	for index, pin := range pins {
		buffer = encoder.appendListItem(buffer, pin, index)
	}
	writer.Header().Set("Content-Type", "application/json")
	writeBatch(writer, append(buffer, "\n]}\n"...))
	return nil
}

func (handler *handler) servePinCreation(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	entry, err := handler.findEntry(request, pinPathPrefix)
	if err != nil {
		return err
	}
	entry.KeptCursor, entry.IsBackfilled = "", false
	if err := handler.log.AddPin(entry); err != nil {
		return err
	}
	if !getCaller(request.Context()).hasScope(client.ScopeRead) {
		entry.Annotation = &inboxlog.Annotation{} // Its empty text replaces the payload.
	}
	writeEntry(writer, entry)
	return nil
}

func (handler *handler) servePinRemoval(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	id, err := parsePathID(request, pinPathPrefix)
	if err != nil {
		return err
	}
	if existed, err := handler.log.RemovePin(id); err != nil || !existed {
		return cmp.Or[error](err, newError(client.CodeNotFound, "no message with this ID is pinned"))
	}
	writeJSON(writer, http.StatusOK, struct{}{})
	return nil
}
