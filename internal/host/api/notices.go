package api

import (
	"net/http"
	"net/url"

	"treecast/client"
	"treecast/internal/format/roster"
)

// ConvertNotices returns notices as clients get them.
func ConvertNotices(notices []roster.Notice) []client.Notice {
	converted := []client.Notice{}
	for _, notice := range notices {
		converted = append(converted, client.Notice{ID: notice.Number, PostedAt: convertTime(notice.PostedAt), ExpiresAt: convertTime(notice.ExpiresAt), Text: notice.Text})
	}
	return converted
}

func (handler *handler) serveNotices(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	status, err := handler.backend.GetStatus(request.Context())
	if err != nil {
		return err
	}
	list := client.NoticeList{Notices: ConvertNotices(status.Notices.ListCurrent(status.Time.Network)), NetworkTime: convertTime(status.Time.Network)}
	if status.Notices != nil {
		list.KeySerial, list.Revision = status.Notices.MaxSerial, status.Notices.Number
	}
	writeJSON(writer, http.StatusOK, list)
	return nil
}
