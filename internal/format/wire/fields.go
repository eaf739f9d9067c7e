package wire

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"treecast/internal/format/extension"
	"treecast/internal/format/message"
)

// The tags of a frame's extension fields, which are all optional.
const (
	postponementTag extension.Tag = 0x0100 + iota
	removalRequestTag
	removalReportTag
	channelQueryTag
	channelPageTag
)

func encodeIntegers(values ...uint64) (encoded []byte) {
	for _, value := range values {
		encoded = binary.BigEndian.AppendUint64(encoded, value)
	}
	return encoded
}

// listFields returns all extension fields of the frame, in ascending order of tag.
func (frame *Frame) listFields() []extension.Field {
	var fields []extension.Field
	if frame.Postponement != nil {
		fields = append(fields, extension.Field{Tag: postponementTag, Value: frame.Postponement.encode()})
	}
	if frame.ListingRequest != nil && frame.ListingRequest.IsForRemoved {
		fields = append(fields, extension.Field{Tag: removalRequestTag})
	}
	if frame.Listing != nil && frame.Listing.Removal != nil {
		report := frame.Listing.Removal
		writer := frameWriter{encoded: encodeIntegers(report.End, uint64(report.RemovedUntil), uint64(report.UnlistedUntil))}
		writer.writeBool(report.IsUndecided)
		fields = append(fields, extension.Field{Tag: removalReportTag, Value: writer.encoded})
	}
	if query := frame.ChannelQuery; query != nil {
		fields = append(fields, extension.Field{Tag: channelQueryTag, Value: encodeIntegers(uint64(query.Hour), query.High, query.Low)})
	}
	if page := frame.ChannelPage; page != nil {
		value := encodeIntegers(uint64(page.EntryCount), uint64(page.Next.Hour), page.Next.High, page.Next.Low)
		fields = append(fields, extension.Field{Tag: channelPageTag, Value: value})
	}
	if fields == nil {
		return frame.UnknownFields
	}
	fields = append(fields, frame.UnknownFields...)
	slices.SortFunc(fields, func(a, b extension.Field) int { return cmp.Compare(a.Tag, b.Tag) })
	return fields
}

// setFields is the inverse of listFields. It must follow the other parts.
func (frame *Frame) setFields(fields []extension.Field) error {
	for _, field := range fields {
		reader := frameReader{remaining: field.Value}
		switch field.Tag {
		case postponementTag:
			frame.Postponement = reader.readPostponement()
		case removalRequestTag:
			if frame.ListingRequest == nil {
				return errors.New("the request for removed entries lacks a listing request")
			}
			frame.ListingRequest.IsForRemoved = true
		case removalReportTag:
			if frame.Listing == nil {
				return errors.New("the removal report lacks a listing")
			}
			end := reader.checkLimit("position", reader.readFixed(), maxPosition)
			frame.Listing.Removal = &RemovalReport{
				End: end, RemovedUntil: reader.readTime(), UnlistedUntil: reader.readTime(), IsUndecided: reader.readByte("undecided flag", 1) == 1,
			}
		case channelQueryTag:
			frame.ChannelQuery = new(reader.readFixedFingerprint())
		case channelPageTag:
			count := reader.checkLimit("entry count", reader.readFixed(), MaxAncestorCount)
			frame.ChannelPage = &ChannelPage{EntryCount: int(count), Next: reader.readFixedFingerprint()}
		default:
			frame.UnknownFields = append(frame.UnknownFields, field)
			continue
		}
		if len(reader.remaining) > 0 {
			return fmt.Errorf("extension field %#04x has %d trailing bytes", uint16(field.Tag), len(reader.remaining))
		}
		if reader.err != nil {
			return reader.err
		}
	}
	return nil
}

func (reader *frameReader) readFixedFingerprint() message.Fingerprint {
	hour := reader.checkLimit("hour", reader.readFixed(), math.MaxUint32)
	return message.Fingerprint{Hour: message.Hour(hour), High: reader.readFixed(), Low: reader.readFixed()}
}
