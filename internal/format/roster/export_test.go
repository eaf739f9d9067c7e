package roster

// WithClassesOf returns header with the field that Sign has derived for signed.
func (header Header) WithClassesOf(signed *Roster) Header {
	header.firstOutboundRank = signed.firstOutboundRank
	return header
}
