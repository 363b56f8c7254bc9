package wallet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/remint/remint/internal/testing/knownissue"
)

func TestPlayerFilesAsPeopleSaveThem(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\taccount\r\nZoë\t7\r\n\t1234\r\n")
	require.NoError(t, err)
	for _, text := range []string{
		"7\n1234", "\ufeff7\r\n\r\n 1234 \r\n", "7\r1234\r", "Players\n7\n1234\n", "007\n1234.0\n", "7,\n\"1,234\",\n,\n", utf16,
		"id,Account ID,name\n1,7,\"Lee, A\"\n2,1234,B\n", "Winners 2027;\n\nname;account\nZo\xeb;7\nname;account\nB;1\u00a0234,00\n",
		"Rank,Account\n#1,7\n#2,1234\n", "account,note\n7,\"two\nlines\"\n1234\n", "name,account\nTotally,7\nB,1234,\n",
		"sep=;\naccount;id\n7;1\n1234;2\n",
	} {
		players, err := parsePlayers(strings.NewReader(text), "", 0)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []uint64{7, 1234}, players, "%q", text)
	}
	players, err := parsePlayers(strings.NewReader("account,Gift to\n1,7\n"), "gift_to", 0)
	require.NoError(t, err)
	require.Equal(t, []uint64{7}, players)
}

func TestAmbiguousPlayerFilesAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"":                             "no account",
		"name,account\nA,7\nTotal,7\n": "line 3 looks like a total",
		"name;account\na;41\nb;42\nGold Count;2\nc;43\n":      "line 4 looks like a total",
		"name;account\na;1\nb;42\nGold Count;2\nc;43\n":       "line 4 looks like a total",
		"name;account\na;41\nb;42\nAnzahl;2\nc;43\n":          "line 4 looks like a total",
		"name;account\na;41\nb;42\nc;43\nErgebnis;126\nd;7\n": "line 5 looks like a total",
		"name,account\nTotal,9\na,41\n":                       "line 2 looks like a total",
		"name,account\na,1\nb,42\n,2\n":                       "line 4 looks like a total",
		"41\n42\n\n83\n":                                      "line 4 looks like a total",
		"7\n5 100\n":                                          `line 2 has "5 100"`,
		"name;account\na;5,100\n":                             `line 2 has "5,100"`,
		"7\n# 8\n":                                            `line 2 has "# 8"`,
		"a,41\nname,account\nb,42\n":                          "line 1 above that header",
		"a,41\nname;account\nb;42\n":                          "line 1 above that header",
		"name,account,balance\n41,100\n":                      "line 2 has 2 columns",
		"name,account,note\na,1,234,\n":                       "line 2 has 4 columns",
		"name,account\n\"a,41\nb\",42\n":                      "line 2 has a quoted cell",
		"account\n":                                           "no account",
		"7\n1,234\n":                                          "line 2 has 2 columns",
		"account\n1,234\n":                                    "line 2 has 2 columns",
		"7\n1.000\n":                                          `line 2 has "1.000"`,
		"7\n1.2E+05\n":                                        `line 2 has "1.2E+05"`,
		"7\n-8\n":                                             `line 2 has "-8"`,
		"#N/A\n8\n":                                           `line 1 has "#N/A"`,
		"１２\n8\n":                                             `line 1 has "１２"`,
		"Steam ID\n8\n":                                       "--column",
		"7x\n8\n":                                             `line 1 has "7x"`,
		"7\naccount\n8\n":                                     `line 2 has "account"`,
		"18446744073709551616\n":                              "line 1 has",
		"id,name\n1,A\n":                                      "--column",
		"id;name\n1;A\n":                                      "--column",
		"account,Account ID\n1,2\n":                           "several columns of accounts",
		"name,account\nA,7\nB,\n":                             `line 3 has ""`,
		"account,name\n7,\"A\n8,B\n":                          "quote",
		"PK\x03\x04\x14\x00\x06\x00\n":                        "not text",
	} {
		_, err := parsePlayers(strings.NewReader(text), "", 0)
		require.ErrorContains(t, err, expected, "%q", text)
	}
}

func TestRangesOfAccountsAreNotTakenForTotals(t *testing.T) {
	shuffled := rand.New(rand.NewPCG(1, 0)).Perm(10_000)
	for _, accounts := range [][]int{
		{0, 1, 2, 3, 4}, {1, 2, 3}, {10, 20, 30}, {1, 2, 3, 4, 5, 6, 7}, {3, 2, 1}, {3, 1, 2}, {0, 1, 2, 3, 9}, {1, 50}, {41, 57, 41, 43}, shuffled,
		append([]int{2, 5, 7}, slices.Sorted(slices.Values(shuffled))[20:60]...),
	} {
		var text strings.Builder
		text.WriteString("name,account\n")
		for _, account := range accounts {
			fmt.Fprintf(&text, "player %d,%[1]d\n", account)
		}
		players, err := parsePlayers(strings.NewReader(text.String()), "", 0)
		require.NoError(t, err)
		require.Len(t, players, len(accounts))
	}
}

func TestSummaryIsRefusedUnderAnyLabel(t *testing.T) {
	for values, lineNumber := range map[string]int{
		"3 41 57 43": 2, "141 41 57 43": 2, "47 41 57 43": 2, "2 41 57 1 43": 5, "98 41 57 103 43 60": 5, "41 57 43 4": 5,
		"41 57 41 43 3": 6, "41 57 49 43 43": 4, "41 1 57 43 2 3": 3,
	} {
		_, err := parsePlayers(strings.NewReader("name,account\nx,"+strings.ReplaceAll(values, " ", "\nx,")), "", 0)
		require.ErrorContains(t, err, fmt.Sprintf("line %d looks like a total", lineNumber), values)
	}
}

func TestExactSummaryIsRefusedInListsAndAmongLowAccounts(t *testing.T) {
	const players = "141 57 143 88 19 120 64 171 33 96 152 7"
	for values, index := range map[string]int{
		"12 " + players: 0, players + " 12": 12, players + " 12 60": 12, "60 12 " + players: 1, "1 2 5 3": 3,
		"41 57 43 141 3": 3, "41 57 43 141 60": 3, "41 57 43 3 60": 3, "41 57 43 47": 3, "3 41 57 43": 0, "141 41 57 43": 0,
		"3 41 57 43 141": 0, "3 41 57 43 3": 0,
		// A summary that repeats a player, such as a maximum, is no part of the next one.
		"41 57 3 57 101": 4, "41 57 3 3 101": 4, "57 41 57 9 107": 4, "107 57 41 57 9": 0, "41 57 43 57 41 47": 5,
		"41 41 57 9 57 148": 5, "41 41 57 9 57 37": 5, "41 41 57 9 57 4": 5,
	} {
		_, err := parsePlayers(strings.NewReader(strings.ReplaceAll(values, " ", "\n")), "", 0)
		require.ErrorContains(t, err, fmt.Sprintf("line %d looks like a total", index+1), values)
		_, err = parsePlayers(strings.NewReader("name,account\nx,"+strings.ReplaceAll(values, " ", "\nx,")), "", 0)
		require.ErrorContains(t, err, fmt.Sprintf("line %d looks like a total", index+2), values)
	}
}

func TestCommentedRowIsRefused(t *testing.T) {
	for _, cell := range []string{"#2027-01-05", "#2", "#2nd", "-- b", ";b", "/* b"} {
		_, err := parsePlayers(strings.NewReader("label,account\n1,41\n"+cell+",66\n3,57\n"), "", 0)
		require.ErrorContains(t, err, "line 3 looks like a comment", cell)
	}
}

func TestRandomPlayersRarelyNeedAPlayerCount(t *testing.T) {
	const fileCount, playerCount = 100, 300
	for accountCount, maxRefusalCount := range map[int]int{400: 30, 3000: 15, 6_000_000: 1} {
		random := rand.New(rand.NewPCG(1, 0))
		for _, isSorted := range []bool{false, true} {
			refusalCount := 0
			for range fileCount {
				var accounts []uint64
				for len(accounts) < playerCount {
					if account := uint64(random.IntN(accountCount)); !slices.Contains(accounts, account) {
						accounts = append(accounts, account)
					}
				}
				if isSorted {
					slices.Sort(accounts)
				}
				text := strings.ReplaceAll(strings.Trim(fmt.Sprint(accounts), "[]"), " ", "\n")
				if _, err := parsePlayers(strings.NewReader(text), "", 0); err != nil {
					refusalCount++
				}
			}
			require.LessOrEqual(t, refusalCount, maxRefusalCount, "accountCount=%d isSorted=%t", accountCount, isSorted)
		}
	}
}

func TestPlayerCountDecidesAnUnclearRow(t *testing.T) {
	for _, row := range []string{"# collector,7", `"# 1 Fan",7`, "// banned,7", "Total War,7", "c,98"} {
		text := "name,account\na,41\nb,57\n" + row
		_, err := parsePlayers(strings.NewReader(text), "", 0)
		require.ErrorContains(t, err, "line 4 looks like", row)
		_, err = parsePlayers(strings.NewReader(text), "", 2)
		require.ErrorContains(t, err, "has 3 distinct accounts, expected --player-count 2", row)
		players, err := parsePlayers(strings.NewReader(text), "", 3)
		require.NoError(t, err, row)
		require.Len(t, players, 3)
	}
}

func TestPlayerCountLetsNoFurtherRowAddAnAccount(t *testing.T) {
	players := []uint64{41, 57, 143}
	rows := []string{"a;41", "b;57", "c;143"}
	for value := range uint64(300) {
		for index := range len(rows) + 1 {
			text := "name;account\n" + strings.Join(slices.Insert(slices.Clone(rows), index, fmt.Sprint("Ergebnis;", value)), "\n")
			accounts, err := parsePlayers(strings.NewReader(text), "", uint64(len(players)))
			if slices.Contains(players, value) {
				require.Equal(t, players, sortDistinct(accounts), text)
			} else {
				require.ErrorContains(t, err, "has 4 distinct accounts", text)
			}
		}
	}
}

// The file has the same bytes if the holder of account 141 is named Ergebnis.
func TestOutdatedTotalIsNoPlayer(t *testing.T) {
	var checkErr error
	if players, err := parsePlayers(strings.NewReader("name;account\na;41\nb;57\nErgebnis;141\n"), "", 0); err == nil {
		checkErr = fmt.Errorf("players=%v, expected an error for line 4", players)
	}
	knownissue.ExpectFailure(t, checkErr)
}
