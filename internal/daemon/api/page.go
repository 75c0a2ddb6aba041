package api

import (
	"cmp"
	"iter"
	"strconv"
)

type pageRequest interface {
	GetPageSize() uint32
	GetPageToken() string
}

func pageSize(request pageRequest) int {
	return int(min(cmp.Or(request.GetPageSize(), DefaultPage), MaxPage))
}

// pageAfter reads the token of a list that is in order of id.
func pageAfter[ID ~uint32 | ~uint64](request pageRequest) (ID, error) {
	id, err := strconv.ParseUint(cmp.Or(request.GetPageToken(), "0"), 10, 64)
	if err != nil || uint64(ID(id)) != id {
		return 0, invalid("page_token: %.40q is not one that this call returned", request.GetPageToken())
	}
	return ID(id), nil
}

// page takes a page from rows, and returns the token of the next if there are more.
func page[T any](request pageRequest, rows iter.Seq[T], token func(T) string) (taken []T, next string) {
	size := pageSize(request)
	for row := range rows {
		if len(taken) == size {
			return taken, token(taken[size-1])
		}
		taken = append(taken, row)
	}
	return taken, ""
}

func each[From, To any](rows []From, convert func(From) To) []To {
	converted := make([]To, len(rows))
	for i, row := range rows {
		converted[i] = convert(row)
	}
	return converted
}
