package api

import (
	"bufio"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func (fixture *fixture) createSession(t *testing.T) (code, token string) {
	t.Helper()
	code = fixture.createCredential(t, "/v1/login-codes", testToken)
	return code, fixture.createCredential(t, "/v1/sessions", code)
}

func TestRevocationSurvivesARestart(t *testing.T) {
	directory := t.TempDir()
	node := newHandlerFixture(testToken, directory)
	code, token := node.createSession(t)
	node.checkAccess(t, "second use", "POST /v1/sessions", code, 401)
	newHandlerFixture(testToken, directory).checkAccess(t, "restarted node", "GET /v1/status", token, 401)
	waiting := &fixture{handler: NewWaitingHandler(testToken, directory, true, nil, readZeroRun)}
	waiting.checkAccess(t, "waiting node", "GET /v1/status", token, 401)
}

func TestLateSecondUseRevokes(t *testing.T) {
	for _, hasRestart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			node := newHandlerFixture(testToken, directory)
			code, token := node.createSession(t)
			time.Sleep(24 * time.Hour)
			if hasRestart {
				node = newHandlerFixture(testToken, directory)
			}
			node.createSession(t)
			response := node.sendRequest("POST", "/v1/sessions", "", "Authorization", "Bearer "+code)
			if !strings.Contains(response.Body.String(), "already used") {
				t.Errorf("the response to the second use is %s", response.Body)
			}
			node.checkAccess(t, "revoked session", "GET /v1/status", token, 401)
		})
	}
}

func TestRevokedSessionsBlockNoLoginAndTheTableIsBounded(t *testing.T) {
	directory := t.TempDir()
	node := newHandlerFixture(testToken, directory)
	_, oldestToken := node.createSession(t)
	for range maxSessionCount {
		code, _ := node.createSession(t)
		node.checkAccess(t, "second use", "POST /v1/sessions", code, 401)
	}
	_, token := node.createSession(t)
	node.checkAccess(t, "newest session", "GET /v1/status", token, 200)
	node.checkAccess(t, "oldest session", "GET /v1/status", oldestToken, 401)
	revokedPaths, _ := filepath.Glob(filepath.Join(directory, "*"+revokedSuffix))
	if files, err := os.ReadDir(directory); len(files) != maxSessionCount || len(revokedPaths) != maxSessionCount-1 {
		t.Errorf("the directory has %d files, %d of them revoked, with error %v; expected %d, all but one revoked",
			len(files), len(revokedPaths), err, maxSessionCount)
	}
}

func TestSessionWorksWithoutItsDirectory(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	node := newHandlerFixture(testToken, path)
	code, token := node.createSession(t)
	node.checkAccess(t, "session", "GET /v1/status", token, 200)
	node.checkAccess(t, "second use", "POST /v1/sessions", code, 401)
	node.checkAccess(t, "revoked session", "GET /v1/status", token, 401)
}

func TestRevocationEndsAnOpenStream(t *testing.T) {
	node := newFixture(t, &fakeBackend{})
	code, token := node.createSession(t)
	request, err := http.NewRequestWithContext(t.Context(), "GET", node.server.URL+"/v1/messages/stream", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := node.server.Client().Do(request)
	if err != nil || response.StatusCode != http.StatusOK {
		t.Fatal(response, err)
	}
	defer response.Body.Close()
	node.checkAccess(t, "second use", "POST /v1/sessions", code, 401)
	node.appendMessages(signChannel(t, 1, 10))
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "data:") {
			t.Fatalf("the revoked session read %s", lines.Text())
		}
	}
}

func TestThirdUseIsReportedAfterARestart(t *testing.T) {
	directory := t.TempDir()
	node := newHandlerFixture(testToken, directory)
	code, _ := node.createSession(t)
	node.checkAccess(t, "second use", "POST /v1/sessions", code, 401)
	response := newHandlerFixture(testToken, directory).sendRequest("POST", "/v1/sessions", "", "Authorization", "Bearer "+code)
	if !strings.Contains(response.Body.String(), "already used") {
		t.Errorf("the response to the third use is %s", response.Body)
	}
}

func TestFileOfAnExpiredSessionIsRemovedWithoutALogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		checkIsEmpty := func(description string) {
			synctest.Wait()
			if files, err := os.ReadDir(directory); len(files) != 0 || err != nil {
				t.Errorf("%s, the directory has %v with error %v; expected no file", description, files, err)
			}
		}
		if err := os.WriteFile(filepath.Join(directory, "1.id"), nil, 0o600); err != nil {
			t.Fatal(err)
		}
		node := newHandlerFixture(testToken, directory)
		checkIsEmpty("after a start")
		node.createSession(t)
		time.Sleep(sessionLifetime + time.Minute)
		checkIsEmpty("after the expiry")
	})
}

func TestHangingDiskBlocksNoPageAndNoLogin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newHandler(testToken, t.TempDir(), &fakeBackend{}, logStorage{LogReader: repeatingLog{}})
		node := &fixture{handler: handler}
		code, token := node.createSession(t)
		handler.auth.sessions.queueWriteLocked(func() error { time.Sleep(time.Hour); return nil })
		startTime := time.Now()
		_, laterToken := node.createSession(t)
		node.checkAccess(t, "earlier session", "GET /v1/status", token, 200)
		node.checkAccess(t, "later session", "GET /v1/status", laterToken, 200)
		response := node.sendRequest("POST", "/v1/sessions", "", "Authorization", "Bearer "+code)
		if duration := time.Since(startTime); duration > 2*sessionWriteTimeout || !strings.Contains(response.Body.String(), "is not stored") {
			t.Errorf("after %v, the response to the second use is %s", duration, response.Body)
		}
		node.checkAccess(t, "revoked session", "GET /v1/status", token, 401)
		<-handler.auth.sessions.lastWrite.done
		newHandlerFixture(testToken, handler.auth.sessions.directory).checkAccess(t, "restarted node", "GET /v1/status", token, 401)
	})
}
