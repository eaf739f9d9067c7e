package desk

import (
	"context"
	"errors"
	"fmt"
	"math"

	"treecast/internal/admin/enrollment"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

// BecomeOutboundRelay changes the role of a member that does not relay. It needs no invitation.
func BecomeOutboundRelay(ctx context.Context, configFile string) error {
	if err := config.CheckOwner(configFile); err != nil {
		return err
	}
	settings, err := config.Read(configFile)
	if err != nil {
		return err
	}
	lock, err := diskio.LockFile(configFile + ".lock")
	if err != nil {
		return fmt.Errorf("a join is in progress: %w", err)
	}
	defer lock.Close()
	if settings.JoinAddress == "" {
		return fmt.Errorf("%s has no join_address, so this network has no operator's service", configFile)
	}
	settings.JoinRelay = string(RelayOutbound)
	resolved, err := settings.ResolvePaths(configFile)
	if err == nil {
		err = settings.Validate()
	}
	if err != nil {
		return err
	}
	keyFile := resolved.KeyFile
	if isPresent(GetPendingKeyFile(resolved)) {
		keyFile = GetPendingKeyFile(resolved)
	}
	service, err := newServiceClient(resolved, keyFile)
	if err != nil {
		return err
	}
	if fault, err := service.FindUDPFault(ctx, enrollment.Secret{}); err != nil {
		return fmt.Errorf("cannot test UDP: %w", err)
	} else if fault != "" {
		return fmt.Errorf("cannot make this desk an outbound relay: %s", fault)
	}
	if _, err = service.RequestOutboundRole(ctx); err != nil {
		return fmt.Errorf("cannot make this desk an outbound relay: %w", err)
	}
	return SaveSettings(configFile, settings)
}

// addOutboundRole follows a join with the key of keyFile. If the desk is no public relay and may be an outbound one, it asks for that role.
func (options *JoinOptions) addOutboundRole(ctx context.Context, invitation enrollment.Invitation, keyFile string, result *JoinResult) error {
	if options.Relay != RelayOutbound && !result.MayBeOutbound {
		return nil
	}
	member, err := config.ReadMemberKey(keyFile)
	if err != nil {
		return err
	}
	service, err := enrollment.NewClient(invitation.Service, member)
	if err != nil {
		return err
	}
	rate, err := service.RequestOutboundRole(ctx)
	if options.Relay == RelayOutbound {
		result.NonRelayReason = ""
	}
	if result.IsOutboundRelay = err == nil; result.IsOutboundRelay {
		result.UploadMbitsPerSecond = rate
		return nil
	}
	// After any other error, the service may have recorded the role.
	if !hasRefusalPrefix(err, "") && !errors.As(err, new(enrollment.UploadError)) {
		return err
	}
	result.NonRelayReason = err.Error()
	return nil
}

// getUsableUpload returns the upload_mbit_s of a relay whose test has measured mbitsPerSecond.
func getUsableUpload(mbitsPerSecond float64) float64 {
	return min(max(math.Floor(usableUploadShare*mbitsPerSecond), enrollment.MinRelayMbitsPerSecond), maxUploadMbitsPerSecond)
}
