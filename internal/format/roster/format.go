package roster

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"treecast/internal/format/extension"
	"treecast/internal/format/keys"
	"treecast/internal/format/shape"
)

// The versions of the roster encoding. A roster has versionWithFields exactly if it has
// extension fields, which follow its preamble after their size.
const (
	versionWithoutFields = 1
	versionWithFields    = 2
	fieldsLengthSize     = 2
)

// Limits on a roster's size.
const (
	// MinRelayCount counts only public relays.
	MinRelayCount  = 4
	MaxMemberCount = 1 << 20
	// MaxCertificateSize exceeds the size of every certificate.
	MaxCertificateSize = 1024 + extension.MaxSize
	// MaxEncodedSize exceeds the size of every roster.
	MaxEncodedSize = MaxCertificateSize + MaxMemberCount*(memberSize+4)
)

// Layout of one member entry, after its three keys.
const (
	addressOffset = 3 * keys.Size
	portOffset    = addressOffset + 16
	domainOffset  = portOffset + 2
	rankOffset    = domainOffset + 4
	memberSize    = rankOffset + 4

	noRank      = math.MaxUint32 // the relay rank of a member that is not a relay
	revokedRank = noRank - 1     // the relay rank of a revoked member
	standbyRank = noRank - 2     // the relay rank of a standby, and the lowest that names no relay
	noDirectory = math.MaxUint32
)

var magic = [8]byte{'T', 'C', 'R', 'O', 'S', 'T', 'E', 'R'}

// preamble is the fixed-size start of the encoding.
type preamble struct {
	Magic           [8]byte
	FormatVersion   uint16
	Operator        keys.OperatorPublic
	Delegation      Delegation
	Serial          uint64
	ActivationRound uint64
	Seed            [keys.Size]byte
	Fanout          [shape.MaxLayerCount]uint8 // padded with zeros
	Scalars         Scalars
	TokenModulus    [256]byte
	SealedPrime     SealedPrime
	Directory       Index
	MemberCount     uint32
	RelayCount      uint32
}

// Sign is Signer.Sign for an operator that never rotates its signing key.
func Sign(operator keys.OperatorPrivate, header Header, members []Member) (*Roster, error) {
	return NewSigner(operator, operator.DeriveSigningKey(), math.MaxUint64).Sign(header, members)
}

// Sign encodes and signs a roster, and applies all checks of Parse to it.
func (signer Signer) Sign(header Header, members []Member) (*Roster, error) {
	if err := header.Parameters.Validate(); err != nil {
		return nil, fmt.Errorf("roster parameters: %w", err)
	}
	encoded, _, err := signer.Encode(header, members)
	if err != nil {
		return nil, err
	}
	return Parse(encoded, signer.Operator)
}

// Encode returns a signed roster and its certificate, which this build may be unable to use.
func (signer Signer) Encode(header Header, members []Member) (encoded, certificate []byte, err error) {
	header.firstOutboundRank = findFirstOutboundRank(members)
	entries, table := []byte(nil), relayTable{firstOutboundRank: header.firstOutboundRank}
	directory := Index(noDirectory)
	indexByIdentity := make(map[keys.IdentityPublic]int, len(members))
	for index, member := range members {
		if firstIndex, exists := indexByIdentity[member.Keys.Identity]; exists {
			return nil, nil, fmt.Errorf("roster members %d and %d have the same identity key", firstIndex, index)
		}
		indexByIdentity[member.Keys.Identity] = index
		if member.IsDirectory {
			if directory != noDirectory {
				return nil, nil, fmt.Errorf("roster members %d and %d are both the directory", directory, index)
			}
			directory = Index(index)
		}
		entries = appendMember(entries, member)
		rank := uint32(noRank)
		if member.IsRevoked {
			rank = revokedRank
		} else if member.IsStandby {
			rank = standbyRank
		} else if member.IsRelay {
			rank = table.addRelay(Index(index), entries[index*memberSize:])
		}
		entries = binary.BigEndian.AppendUint32(entries, rank)
	}
	relays := table.encode()
	if header.treeRates, err = encodeTreeRates(members); err != nil {
		return nil, nil, err
	}
	fields := encodeFields(header.listFields(), header.UnknownFields)
	start := preamble{
		Magic: magic, FormatVersion: versionWithoutFields, Operator: signer.Operator, Delegation: signer.Delegation,
		Serial: header.Serial, ActivationRound: header.ActivationRound, Seed: header.Seed, Directory: directory,
		TokenModulus: header.TokenKey.Modulus, SealedPrime: header.TokenKey.SealedPrime,
		Scalars: header.Parameters.getLegacyScalars(), MemberCount: uint32(len(members)), RelayCount: uint32(len(relays) / 4),
	}
	for layer, childCount := range header.Parameters.Fanout {
		start.Fanout[layer] = uint8(childCount)
	}
	prefix, err := encodePrefix(start, fields)
	if err != nil {
		return nil, nil, fmt.Errorf("encode roster: %w", err)
	}
	tables := slices.Concat(entries, relays)
	signedPart := buildSignedPart(prefix, tables)
	signature := signer.Key.Sign(sha256.Sum256(signedPart))
	return slices.Concat(prefix, tables, signature), slices.Concat(signedPart, signature), nil
}

// encodePrefix returns the part of a roster that precedes its members.
func encodePrefix(start preamble, fields []byte) ([]byte, error) {
	if len(fields) == 0 {
		return binary.Append(nil, binary.BigEndian, start)
	}
	start.FormatVersion = versionWithFields
	prefix, err := binary.Append(nil, binary.BigEndian, start)
	return append(binary.BigEndian.AppendUint16(prefix, uint16(len(fields))), fields...), err
}

// Parse verifies that operator signed encoded and that it is well-formed. The
// Roster refers to encoded, which must not change while the Roster is reachable.
func Parse(encoded []byte, operator keys.OperatorPublic) (*Roster, error) {
	start, err := parsePrefix(encoded, operator)
	if err != nil {
		return nil, err
	}
	relaysOffset := start.size + int(start.MemberCount)*memberSize
	signatureOffset := relaysOffset + int(start.RelayCount)*4
	if expected := signatureOffset + ed25519.SignatureSize; len(encoded) != expected {
		return nil, fmt.Errorf("roster has %d bytes; expected %d for %d members", len(encoded), expected, start.MemberCount)
	}
	signedPart := buildSignedPart(encoded[:start.size], encoded[start.size:signatureOffset])
	certificate, err := ParseCertificate(append(signedPart, encoded[signatureOffset:]...), operator)
	if err != nil {
		return nil, err
	}
	if certificate.upgradeError != nil {
		return nil, certificate.upgradeError
	}
	roster := &Roster{
		Header: certificate.Header, certificate: certificate,
		operator: operator, networkID: operator.NetworkID(), directory: start.Directory, encoded: encoded,
		members: encoded[start.size:relaysOffset], relays: encoded[relaysOffset:signatureOffset],
	}
	if err := roster.validateRelays(); err != nil {
		return nil, err
	}
	for index := range Index(roster.MemberCount()) {
		if roster.IsActive(index) {
			roster.activeCount++
		}
		if roster.readRank(index) == standbyRank {
			roster.standbyCount++
		}
	}
	if err := roster.decodeTreeRates(); err != nil {
		return nil, err
	}
	roster.deriveChannelBudget()
	return roster, nil
}

// parsedPrefix is the part that a roster and its certificate share.
type parsedPrefix struct {
	preamble
	fields []byte
	size   int
}

// parsePrefix checks the start of a roster or a certificate, but no signature.
func parsePrefix(encoded []byte, operator keys.OperatorPublic) (parsedPrefix, error) {
	start, err := parsePreamble(encoded, operator)
	if err != nil || start.FormatVersion == versionWithoutFields {
		return parsedPrefix{preamble: start, size: preambleSize}, err
	}
	fieldsOffset := preambleSize + fieldsLengthSize
	if len(encoded) >= fieldsOffset {
		size := fieldsOffset + int(binary.BigEndian.Uint16(encoded[preambleSize:]))
		if size > fieldsOffset && size <= len(encoded) {
			return parsedPrefix{start, encoded[fieldsOffset:size], size}, nil
		}
	}
	return parsedPrefix{}, errors.New("the roster's extension fields are truncated or empty")
}

func parsePreamble(encoded []byte, operator keys.OperatorPublic) (start preamble, err error) {
	_, err = binary.Decode(encoded, binary.BigEndian, &start)
	switch {
	case !bytes.HasPrefix(encoded, magic[:]):
		err = errors.New("not a Treecast roster: the magic number is missing")
	case err != nil:
		err = fmt.Errorf("roster is truncated at %d bytes", len(encoded))
	case start.FormatVersion != versionWithoutFields && start.FormatVersion != versionWithFields:
		err = fmt.Errorf("roster has format version %d; this build reads versions %d and %d",
			start.FormatVersion, versionWithoutFields, versionWithFields)
	case start.Operator != operator:
		err = fmt.Errorf("roster is from operator key %x; expected %x", start.Operator, operator)
	case start.Serial > start.Delegation.MaxSerial:
		err = fmt.Errorf("roster has serial %d; its signing key is valid up to serial %d", start.Serial, start.Delegation.MaxSerial)
	case start.MemberCount > MaxMemberCount || start.RelayCount > start.MemberCount || start.RelayCount < MinRelayCount:
		err = fmt.Errorf("roster has %d members and %d relays; expected at most %d members and at least %d relays",
			start.MemberCount, start.RelayCount, MaxMemberCount, MinRelayCount)
	}
	return start, err
}

// validateRelays checks that the relay table, the ranks in the member entries and the classes
// agree, that no address lacks its port or its IP address, and that the directory is a public relay.
func (roster *Roster) validateRelays() error {
	table := relayTable{firstOutboundRank: roster.firstOutboundRank}
	for index := range Index(roster.MemberCount()) {
		entry := roster.getEntry(index)
		if !hasPort(entry) && [16]byte(entry[addressOffset:]) != [16]byte{} {
			return fmt.Errorf("roster member %d has an IP address but no port", index)
		}
		rank, isRelay := roster.RelayRank(index)
		if !isRelay {
			continue
		}
		if uint32(rank) != table.addRelay(index, entry) {
			return fmt.Errorf("roster member %d has relay rank %d, which does not match the relay table", index, rank)
		}
		if roster.Member(index).Address.Addr().IsUnspecified() {
			return fmt.Errorf("roster member %d is a relay with a port but no IP address", index)
		}
	}
	publicCount, outboundCount := len(table.public)/indexSize, len(table.outbound)/indexSize
	switch {
	case publicCount < MinRelayCount:
		return fmt.Errorf("roster has %d public relays; expected at least %d", publicCount, MinRelayCount)
	case !bytes.Equal(table.encode(), roster.relays) || publicCount != roster.PublicRelayCount() || (outboundCount == 0) != (roster.firstOutboundRank == 0):
		return fmt.Errorf("roster has %d public and %d outbound relay entries, which do not match its relay table of %d", publicCount, outboundCount, roster.RelayCount())
	case roster.directory != noDirectory && !roster.IsPublicRelay(roster.directory):
		return fmt.Errorf("roster member %d is the directory but not a public relay", roster.directory)
	}
	return nil
}

// appendMember appends the entry of member up to its rank.
func appendMember(encoded []byte, member Member) []byte {
	address := member.Address.Addr().As16()
	encoded = append(encoded, member.Keys.Identity[:]...)
	encoded = append(encoded, member.Keys.Transport[:]...)
	encoded = append(encoded, member.Keys.Onion[:]...)
	encoded = append(encoded, address[:]...)
	encoded = binary.BigEndian.AppendUint16(encoded, member.Address.Port())
	return binary.BigEndian.AppendUint32(encoded, uint32(member.Domain))
}

func decodeMember(entry []byte) Member {
	member := Member{
		Keys: keys.MemberPublic{
			Identity:  keys.IdentityPublic(entry),
			Transport: keys.TransportPublic(entry[keys.Size:]),
			Onion:     keys.OnionPublic(entry[2*keys.Size:]),
		},
		Domain:    Domain(binary.BigEndian.Uint32(entry[domainOffset:])),
		IsRelay:   getRank(entry) < standbyRank,
		IsStandby: getRank(entry) == standbyRank,
		IsRevoked: getRank(entry) == revokedRank,
	}
	if port := binary.BigEndian.Uint16(entry[portOffset:]); port != 0 {
		member.Address = netip.AddrPortFrom(netip.AddrFrom16([16]byte(entry[addressOffset:])).Unmap(), port)
	}
	return member
}

func getRank(entry []byte) uint32 { return binary.BigEndian.Uint32(entry[rankOffset:]) }
