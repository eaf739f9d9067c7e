package wire

import "math"

const (
	// stepsPerHalving gives an Attenuation steps of 6%, down to 4e-7.
	stepsPerHalving = 12
	// maxByteRate is the LoadReport.ByteRate without attenuation.
	maxByteRate = 1 << 30
)

// Attenuation is a factor of at most 1 on a logarithmic scale. The zero value is 1.
type Attenuation uint8

func newAttenuation(factor float64) Attenuation {
	return Attenuation(min(max(math.Round(-stepsPerHalving*math.Log2(factor)), 0), math.MaxUint8))
}

// GetFactor returns the factor.
func (attenuation Attenuation) GetFactor() float64 {
	return math.Exp2(-float64(attenuation) / stepsPerHalving)
}

// LoadReport is what a relay tells those that probe it about admission. The zero value limits nothing.
type LoadReport struct {
	// ByteRate is the bytes of new tips per second that would saturate the relay.
	ByteRate Attenuation
	// Probability is the share of submissions that it admits.
	Probability Attenuation
	// BusyShare is that of package hostload.
	BusyShare Share
	// HasBacklog: new tips fill its uplink, or wait for seconds on most of its links.
	HasBacklog bool
}

// NewLoadReport rounds its arguments. A byteRate of 0 means unknown.
func NewLoadReport(byteRate, probability float64, busyShare Share, hasBacklog bool) LoadReport {
	if byteRate == 0 {
		byteRate = maxByteRate
	}
	return LoadReport{newAttenuation(byteRate / maxByteRate), newAttenuation(probability), busyShare, hasBacklog}
}

const loadReportSize = 4

func appendLoadReport(encoded []byte, report LoadReport) []byte {
	if encoded = append(encoded, byte(report.ByteRate), byte(report.Probability), byte(report.BusyShare), 0); report.HasBacklog {
		encoded[len(encoded)-1] = 1
	}
	return encoded
}

// parseLoadReport decodes loadReportSize bytes.
func parseLoadReport(encoded []byte) (report LoadReport, isValid bool) {
	return LoadReport{Attenuation(encoded[0]), Attenuation(encoded[1]), Share(encoded[2]), encoded[3] == 1}, encoded[3] <= 1
}

// GetByteRate returns ByteRate in bytes per second.
func (report LoadReport) GetByteRate() float64 { return maxByteRate * report.ByteRate.GetFactor() }
