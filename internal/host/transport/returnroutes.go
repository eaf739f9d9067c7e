package transport

import (
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/datagram"
)

// returnRouteLifetime exceeds the outages after which a NAT still has its mappings. A route lasts up to twice as long.
const returnRouteLifetime = 10 * time.Minute

// returnRoutes holds the route of the last packet of each member without an address. Its firewall or NAT passes only
// datagrams from the address to which it sent. Each member has one route, so none can displace or redirect another's.
type returnRoutes struct {
	current, previous map[roster.Index]datagram.Route
	rotateAt          time.Time
}

func (routes *returnRoutes) recordRoute(now time.Time, member roster.Index, route datagram.Route) {
	if !now.Before(routes.rotateAt) {
		*routes = returnRoutes{current: map[roster.Index]datagram.Route{}, previous: routes.current, rotateAt: now.Add(returnRouteLifetime)}
	}
	routes.current[member] = route
}

// findRoute returns the zero value if member has none.
func (routes *returnRoutes) findRoute(member roster.Index) datagram.Route {
	if route, exists := routes.current[member]; exists {
		return route
	}
	return routes.previous[member]
}
