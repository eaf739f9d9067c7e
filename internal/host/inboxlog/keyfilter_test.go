package inboxlog

import (
	"testing"
	"testing/synctest"
	"time"

	"treecast/internal/testutil/require"

	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/testutil/disktest"
)

func TestAllHoursHaveFiltersAndTheyExcludeOnlyMissingKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hourCount, keysPerHour = liveHourCount + 3, 2000
		store := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem(), keyFlushCount: keysPerHour})
		defer store.Close()
		log := store.log
		buildMessage := func(serial int) *message.Message { return newMessage(serial, message.Hour(1+serial/keysPerHour), 1) }
		for serial := range hourCount * keysPerHour {
			log.AppendMessage(buildMessage(serial), clock.Network(serial))
		}
		advanceTime(time.Second)

		for serial := range hourCount * keysPerHour {
			position, isFound := findKey(t, log, getKey(log, buildMessage(serial)))
			require.Equal(t, "isFound", isFound, true)
			require.Equal(t, "position", int(position), serial)
			key := getKey(log, buildMessage(serial))
			for _, firstHour := range []message.Hour{0, key.Hour, key.Hour + 1} {
				found, err := log.FindVersion(key.Short, firstHour)
				for ; err != nil; found, err = log.FindVersion(key.Short, firstHour) {
					advanceTime(time.Millisecond)
				}
				require.Equal(t, "presence of a version", found.IsLogged && found.Hour == key.Hour && found.Position == position, firstHour <= key.Hour)
			}
		}
		for _, files := range log.keyFiles {
			require.Equal(t, "presence of a filter", files[0].filter.Load() != nil, true)
		}
		filter, falsePositiveCount := log.keyFiles[hourCount][0].filter.Load(), 0
		for serial := range keysPerHour {
			if filter.mayContain(getKey(log, buildMessage(serial)).Short) {
				falsePositiveCount++
			}
		}
		if falsePositiveCount > keysPerHour/50 {
			t.Errorf("%d of %d missing keys passed the filter; expected about 0.5%%", falsePositiveCount, keysPerHour)
		}
	})
}

func TestFiltersExceedTheirBudgetOnlyWhileLookupsAreFrequent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const hourCount, keysPerHour, budgetHourCount = 10, 1000, 3
		store := openStore(t, testDirectory, Options{Files: disktest.NewFileSystem(), keyFlushCount: keysPerHour, filterBudgetSize: budgetHourCount*keysPerHour + 100})
		defer store.Close()
		log := store.log
		buildMessage := func(serial int) *message.Message { return newMessage(serial, message.Hour(1+serial/keysPerHour), 1) }
		appendHours := func(count int) {
			for range count {
				for range keysPerHour {
					log.AppendMessage(buildMessage(int(log.End())), 0)
				}
				advanceTime(time.Second)
			}
		}
		findVersions := func(serialStep int) {
			for serial := 0; serial < 2*hourCount*keysPerHour; serial += serialStep {
				found, err := log.FindVersion(getKey(log, buildMessage(serial)).Short, 0)
				require.NoError(t, err)
				require.Equal(t, "presence of a version", found.IsLogged, serial < hourCount*keysPerHour)
			}
			log.maintenanceSignal.send()
			advanceTime(time.Second)
		}
		countFilters := func() (count int) {
			for _, files := range log.keyFiles {
				if files[0].filter.Load() != nil {
					count++
				}
			}
			return count
		}
		appendHours(hourCount)
		findVersions(keysPerHour)
		require.Equal(t, "filter count after few lookups", countFilters(), liveHourCount+budgetHourCount)
		findVersions(10)
		require.Equal(t, "filter count after many lookups", countFilters(), hourCount)
		appendHours(2)
		require.Equal(t, "filter count two hours later", countFilters(), liveHourCount+budgetHourCount)
	})
}
