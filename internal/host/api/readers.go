package api

import (
	"cmp"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"treecast/internal/host/inboxlog"
	"treecast/internal/host/store"
)

// Invariant: only a request of a person changes which matches are new for that person, and which watches that person follows.

// getPerson returns the name under which the token's unread counts are stored.
func (record *tokenRecord) getPerson() string { return cmp.Or(record.Person, record.Name) }

// getPerson is empty for the api_token and its sessions.
func (c caller) getPerson() string {
	if c.token == nil {
		return ""
	}
	return c.token.getPerson()
}

func findReaderIndex(states []store.ReaderState, person, watchName string) int {
	return slices.IndexFunc(states, func(state store.ReaderState) bool { return state.Person == person && state.WatchName == watchName })
}

// getReaderState returns the state of person that is in force.
func getReaderState(states []store.ReaderState, person string, watch store.Watch) store.ReaderState {
	state := store.ReaderState{Person: person, WatchName: watch.Name}
	index := findReaderIndex(states, person, watch.Name)
	if index >= 0 {
		state = states[index]
	}
	if index < 0 || person == "" {
		state.SeenCursor, state.SeenNumber = watch.SeenCursor, watch.SeenNumber
	}
	return state
}

func setReaderState(states []store.ReaderState, state store.ReaderState) []store.ReaderState {
	if index := findReaderIndex(states, state.Person, state.WatchName); index >= 0 {
		return slices.Replace(states, index, index+1, state)
	}
	return append(states, state)
}

// getPersonalWatchesLocked returns watches with the positions and counts of person, in the same order.
func (table *watchTable) getPersonalWatchesLocked(person string, watches []*parsedWatch) ([]*parsedWatch, error) {
	states, err := table.storage.ListReaderStates()
	if err != nil {
		return nil, err
	}
	states = slices.DeleteFunc(states, func(state store.ReaderState) bool { return state.Person != person })
	personal := make([]*parsedWatch, len(watches))
	for index, shared := range watches {
		state, rule := getReaderState(states, person, shared.Watch), shared.Rule
		rule.SeenCursor, rule.SeenNumber = state.SeenCursor, state.SeenNumber
		personal[index] = table.reuseWatch(table.watchesByPerson[person], rule)
		personal[index].isUnfollowed = state.IsUnfollowed
	}
	table.watchesByPerson[person] = personal
	return personal, nil
}

// updateReadersLocked applies update, which gets the persons that have a token, and erases the states of all other persons and of removed watches.
func (handler *handler) updateReadersLocked(watches []*parsedWatch, update func(states []store.ReaderState, persons []string) []store.ReaderState) error {
	records, err := handler.auth.tokens.listRecords()
	if err != nil {
		return err
	}
	var persons []string
	for _, record := range records {
		persons = append(persons, record.getPerson())
	}
	slices.Sort(persons)
	isStale := func(person string) bool {
		_, hasToken := slices.BinarySearch(persons, person)
		return person != "" && !hasToken
	}
	for person := range handler.watches.watchesByPerson {
		if isStale(person) {
			delete(handler.watches.watchesByPerson, person)
		}
	}
	return handler.log.UpdateReaderStates(func(states []store.ReaderState) []store.ReaderState {
		return slices.DeleteFunc(update(states, persons), func(state store.ReaderState) bool {
			return isStale(state.Person) || !slices.ContainsFunc(watches, func(watch *parsedWatch) bool { return watch.Name == state.WatchName })
		})
	})
}

func (handler *handler) eraseStaleReadersLocked(watches []*parsedWatch) error {
	return handler.updateReadersLocked(watches, func(states []store.ReaderState, _ []string) []store.ReaderState { return states })
}

// serveReaderChange changes the caller's own state of a watch. It never moves a valid SeenCursor back, because a person can have several devices.
func (handler *handler) serveReaderChange(writer http.ResponseWriter, request *http.Request, parameters url.Values) error {
	seenCursor := cmp.Or(parameters.Get("seen_cursor"), handler.log.EndCursor())
	isFollowed, err := parseFlag(parameters, "follow")
	if err = cmp.Or(err, checkCursor(handler.log, seenCursor)); err != nil {
		return err
	}
	return handler.serveWatchChange(writer, func(watches []*parsedWatch) error {
		watch, err := findWatch(watches, strings.TrimPrefix(request.URL.Path, watchPathPrefix))
		states, listErr := handler.log.ListReaderStates()
		if err = cmp.Or(err, listErr); err != nil {
			return err
		}
		state := getReaderState(states, getCaller(request.Context()).getPerson(), watch.Watch)
		if parameters.Has("follow") {
			state.IsUnfollowed = !isFollowed
		}
		if parameters.Has("seen_cursor") || !parameters.Has("follow") {
			err = handler.advanceReader(&state, watch, seenCursor)
		}
		return cmp.Or(err, handler.storeReaderLocked(watches, watch.Watch, state))
	})
}

func (handler *handler) advanceReader(state *store.ReaderState, watch *parsedWatch, seenCursor string) error {
	if checkCursor(handler.log, state.SeenCursor) != nil || inboxlog.CompareCursors(seenCursor, state.SeenCursor) > 0 {
		state.SeenCursor = seenCursor
	}
	summary, err := handler.log.GetKeptStore().Summarize(watch.collection, state.SeenNumber)
	if summary.NewBackfillCount > 0 {
		state.SeenNumber = summary.LastNumber
	}
	return err
}

func (handler *handler) storeReaderLocked(watches []*parsedWatch, watch store.Watch, state store.ReaderState) error {
	err := handler.updateReadersLocked(watches, func(states []store.ReaderState, persons []string) []store.ReaderState {
		if state.Person != "" {
			return setReaderState(states, state)
		}
		for _, person := range persons { // Those without a state would otherwise move with the watch's position.
			states = setReaderState(states, getReaderState(states, person, watch))
		}
		if index := findReaderIndex(states, "", watch.Name); index >= 0 {
			states = slices.Delete(states, index, index+1)
		}
		if state.IsUnfollowed {
			states = slices.Insert(states, 0, store.ReaderState{WatchName: watch.Name, IsUnfollowed: true})
		}
		return states
	})
	if err != nil || state.Person != "" {
		return err
	}
	watch.SeenCursor, watch.SeenNumber = state.SeenCursor, state.SeenNumber
	return handler.log.PutWatch(watch)
}
