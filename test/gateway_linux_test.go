package test

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/xml"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

const (
	routerIP  = "192.168.1.1"
	privateIP = "192.168.1.2"
)

// router is a host with NAT, and one desk on a private link. Its mock services listen only on that link.
type router struct {
	*host
	desk *host
	// requestCount counts the datagrams that its mock services have received.
	requestCount atomic.Int32
}

func (segment *segment) addRouter(t *testing.T) *router {
	added := &router{host: segment.addHost(t)}
	added.desk = &host{namespace: newNamespace(segment.ctx, t), port: added.port, primaryIP: netip.MustParseAddr(privateIP)}
	t.Cleanup(added.desk.stop)
	added.runScript(fmt.Sprintf(`
		echo 1 > /proc/sys/net/ipv4/ip_forward
		ip link add name lan0 type veth peer name eth0 netns %d
		ip address add %s/24 dev lan0
		ip link set lan0 up`, added.desk.threadID, routerIP))
	added.desk.runScript(fmt.Sprintf("ip link set eth0 gso_max_segs 1 up; ip address add %s/24 dev eth0; ip route add default via %s", privateIP, routerIP))
	if output, err := added.tryRun("nft", `table ip router {
		chain forward_tcp { type nat hook prerouting priority -100; }
		chain forward_udp { type nat hook prerouting priority -100; }
		chain outbound { type nat hook postrouting priority 100; oifname eth0 masquerade; }
		chain inbound { type filter hook input priority 0; iifname eth0 ct status ! dnat drop; }
	}`); err != nil {
		t.Skipf("the kernel lacks NAT: %s", output)
	}
	return added
}

// setForwarding replaces the rule of each of protocols. An empty destination removes it.
func (router *router) setForwarding(externalPort uint16, destination string, protocols ...string) {
	for _, protocol := range protocols {
		script := "flush chain ip router forward_" + protocol
		if destination != "" {
			script += fmt.Sprintf("; add rule ip router forward_%[1]s iifname eth0 %[1]s dport %d dnat to %s", protocol, externalPort, destination)
		}
		// A mock service may answer a renewal while the end of the test kills its commands.
		if output, err := router.tryRun("nft", script); err != nil && router.t.Context().Err() == nil {
			router.t.Errorf("nft %s: %v: %s", script, err, output)
		}
	}
}

// callInside runs call in the namespace, to which the sockets that it opens belong.
func (space *namespace) callInside(call func() error) {
	result := make(chan error)
	space.calls <- func() { result <- call() }
	checkNoError(space.t, <-result)
}

// serveDatagrams answers each datagram to address, which may be a multicast group.
func (router *router) serveDatagrams(address string, answer func(request []byte) [][]byte) {
	var socket *net.UDPConn
	router.callInside(func() error {
		local := net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address))
		link, err := net.InterfaceByName("lan0")
		if err == nil && local.IP.IsMulticast() {
			socket, err = net.ListenMulticastUDP("udp4", link, local)
		} else if err == nil {
			socket, err = net.ListenUDP("udp4", local)
		}
		return err
	})
	stopped := make(chan struct{})
	router.t.Cleanup(func() {
		_ = socket.Close()
		<-stopped
	})
	go func() {
		defer close(stopped)
		for request := make([]byte, 1500); ; {
			size, source, err := socket.ReadFromUDPAddrPort(request)
			if err != nil {
				return
			}
			router.requestCount.Add(1)
			for _, response := range answer(request[:size]) {
				_, _ = socket.WriteToUDPAddrPort(response, source)
			}
		}
	}()
}

func (space *namespace) listenTCP(address string) (listener net.Listener) {
	space.callInside(func() (err error) {
		listener, err = net.Listen("tcp4", address)
		return err
	})
	space.t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func (space *namespace) serveHTTP(address string, handler http.HandlerFunc) {
	listener := space.listenTCP(address)
	server := &http.Server{Handler: handler, BaseContext: func(net.Listener) context.Context { return space.t.Context() }}
	space.t.Cleanup(func() { _ = server.Shutdown(context.Background()) }) // The handlers need the namespace until they return.
	go func() { _ = server.Serve(listener) }()
}

func (router *router) startNATPMP() {
	router.serveDatagrams(routerIP+":5351", func(request []byte) [][]byte {
		destination := ""
		if lifetime := binary.BigEndian.Uint32(request[8:]); lifetime > 120 {
			router.t.Errorf("the lease lasts %d s; expected at most 120, because it holds the port after a change of the host's address", lifetime)
		} else if lifetime != 0 {
			destination = fmt.Sprintf("%s:%d", privateIP, binary.BigEndian.Uint16(request[4:]))
		}
		router.setForwarding(binary.BigEndian.Uint16(request[6:]), destination, map[byte]string{1: "udp", 2: "tcp"}[request[1]])
		return [][]byte{append([]byte{0, 0x80 | request[1], 0, 0, 0, 0, 0, 1}, request[4:]...)}
	})
}

// startUPnP accepts only permanent leases, and no change of a mapping's host. A search also gets the answer of a device that is not the gateway.
func (router *router) startUPnP() {
	const (
		answer = "HTTP/1.1 200 OK\r\nST: urn:schemas-upnp-org:device:InternetGatewayDevice:1\r\n" +
			"USN: uuid:%[1]s\r\nLOCATION: http://%[1]s:5000/\r\n\r\n"
		description = `<root><device><serviceList><service><serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType>
			<controlURL>/control</controlURL></service></serviceList></device></root>`
		envelope = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body>%s</s:Body></s:Envelope>`
	)
	router.serveDatagrams("239.255.255.250:1900", func([]byte) [][]byte {
		return [][]byte{fmt.Appendf(nil, answer, privateIP), fmt.Appendf(nil, answer, routerIP)}
	})
	router.desk.serveHTTP(privateIP+":5000", func(http.ResponseWriter, *http.Request) {
		router.t.Error("the desk has called a device that is not its gateway")
	})
	type arguments struct {
		NewProtocol, NewInternalClient, NewPortMappingDescription string
		NewExternalPort, NewInternalPort, NewLeaseDuration        uint16
	}
	var mutex sync.Mutex
	mappingByProtocol := map[string]*arguments{}
	router.serveHTTP(routerIP+":5000", func(writer http.ResponseWriter, request *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		var call struct {
			Add    *arguments `xml:"Body>AddPortMapping"`
			Delete *arguments `xml:"Body>DeletePortMapping"`
			Get    *arguments `xml:"Body>GetSpecificPortMappingEntry"`
		}
		_ = xml.NewDecoder(request.Body).Decode(&call)
		result := ""
		setFault := func(code int) {
			writer.WriteHeader(http.StatusInternalServerError)
			result = fmt.Sprintf("<s:Fault><detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault>", code)
		}
		switch {
		case call.Get != nil && mappingByProtocol[call.Get.NewProtocol] == nil:
			setFault(714)
		case call.Get != nil:
			encoded, _ := xml.Marshal(mappingByProtocol[call.Get.NewProtocol])
			result = string(encoded)
		case call.Delete != nil:
			delete(mappingByProtocol, call.Delete.NewProtocol)
			router.setForwarding(0, "", strings.ToLower(call.Delete.NewProtocol))
		case call.Add == nil:
			fmt.Fprint(writer, description)
			return
		case call.Add.NewLeaseDuration != 0:
			setFault(725)
		case cmp.Or(mappingByProtocol[call.Add.NewProtocol], call.Add).NewInternalClient != call.Add.NewInternalClient:
			setFault(718)
		default:
			mappingByProtocol[call.Add.NewProtocol] = call.Add
			destination := fmt.Sprintf("%s:%d", call.Add.NewInternalClient, call.Add.NewInternalPort)
			router.setForwarding(call.Add.NewExternalPort, destination, strings.ToLower(call.Add.NewProtocol))
		}
		fmt.Fprintf(writer, envelope, result)
	})
}
