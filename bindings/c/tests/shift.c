// A tablet's day, against the cloud at CELLSYNC_URL. It exits non-zero if anything is amiss.
// It is both C and C++.
//
// The region has the records "valve" at (1, 0, 0) and "pump" at (0, 1, 0).

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "cellsync.h"

static const float PHOTOS[] = {0.1f, 0.2f, 0.9f, 0.5f, 0.5f, 0.5f};
static const float QUERY[] = {2, 0, 0};

static char *answer;

static void check(int line, int holds) {
    if (holds) return;
    fprintf(stderr, "shift.c:%d failed, with the answer: %s\n", line, answer ? answer : "none");
    exit(1);
}
#define CHECK(condition) check(__LINE__, condition)

// Checks a call's code, and that its answer contains some text.
#define EXPECT(code, text, call)                                         \
    do {                                                                 \
        CHECK((call) == CELLSYNC_CODE_##code && strstr(answer, (text))); \
        cellsync_answer_free(answer);                                    \
        answer = NULL;                                                   \
    } while (0)

static void work_offline(const CellsyncDevice *device) {
    const char *records =
        "{\"records\": [{\"key\": \"leak\", \"payload\": {\"kind\":\"Übersicht\"}}, {\"key\": \"blur\"}]}";
    EXPECT(OK, "\"dim\":3", cellsync_collection(device, &answer));
    EXPECT(OK, "[\"tablet/leak\",\"tablet/blur\"]", cellsync_add(device, PHOTOS, 2, 3, records, &answer));
    EXPECT(OK, "[{\"id\":\"tablet/blur\"", cellsync_search(device, PHOTOS + 3, 3, NULL, &answer));
    EXPECT(OK, "\"pending\":2", cellsync_status(device, &answer));
    EXPECT(OK, "{}", cellsync_delete(device, "{\"ids\": [\"tablet/blur\"]}", &answer));
    EXPECT(OK, "[{\"id\":\"tablet/leak\"", cellsync_list(device, "{\"pending\": true}", &answer));
    EXPECT(OK, "\"vector\":[0.1,0.2,0.9]", cellsync_get(device, "{\"id\": \"tablet/leak\"}", &answer));
    CHECK(!cellsync_get(device, "{\"id\": \"tablet/blur\"}", &answer) && !strcmp(answer, "null"));
    cellsync_answer_free(answer);

    EXPECT(FORBIDDEN, "valve", cellsync_delete(device, "{\"ids\": [\"valve\"]}", &answer));
    EXPECT(CONFLICT, "leak", cellsync_add(device, QUERY, 1, 3, "{\"records\": [{\"key\": \"leak\"}]}", &answer));
}

static void pass_bad_arguments(CellsyncDevice *device, const char *folder) {
    CellsyncDevice *other = device;
    EXPECT(INVALID, "folder: must not be NULL", cellsync_open(NULL, NULL, NULL, NULL, &other, &answer));
    CHECK(other == NULL);
    EXPECT(INVALID, "device: must not be NULL", cellsync_open(folder, NULL, NULL, NULL, NULL, &answer));
    EXPECT(INVALID, "device: must not be NULL", cellsync_search(NULL, QUERY, 3, NULL, &answer));
    EXPECT(INVALID, "vector: must not be NULL", cellsync_search(device, NULL, 3, NULL, &answer));
    EXPECT(INVALID, "vectors: must not be NULL", cellsync_add(device, NULL, 1, 3, NULL, &answer));
    EXPECT(INVALID, "file: must not be NULL", cellsync_export(folder, NULL, &answer));
    CHECK(cellsync_close(NULL, NULL) == CELLSYNC_CODE_INVALID);
    cellsync_answer_free(NULL);
    cellsync_cancel(NULL);
    cellsync_cancellation_free(NULL);
    cellsync_device_free(NULL);

    EXPECT(INVALID, "folder: invalid utf-8", cellsync_verify("\xff", &answer));
    EXPECT(INVALID, "request: invalid utf-8", cellsync_count(device, "{\"by\": \"\xff\"}", &answer));
    EXPECT(INVALID, "JSON object", cellsync_count(device, "[]", &answer));
    EXPECT(INVALID, "trailing", cellsync_count(device, "{} {}", &answer));
    EXPECT(INVALID, "unknown field `a\\0z`", cellsync_list(device, "{\"a\\u0000z\": 1}", &answer));
    EXPECT(INVALID, "options: dim", cellsync_open(folder, "{\"dim\": -1}", NULL, NULL, &other, &answer));
    EXPECT(INVALID, "timeout_s", cellsync_sync(device, "{\"timeout_s\": -1}", NULL, NULL, NULL, &answer));

    EXPECT(INVALID, "2 values", cellsync_search(device, QUERY, 2, NULL, &answer));
    EXPECT(INVALID, "request too", cellsync_search(device, QUERY, 3, "{\"vector\": [1, 2, 3]}", &answer));
    EXPECT(INVALID, "dim: must not be 0", cellsync_add(device, PHOTOS, 1, 0, NULL, &answer));
    EXPECT(INVALID, "longer than", cellsync_add(device, PHOTOS, SIZE_MAX, 3, NULL, &answer));
    EXPECT(INVALID, "0 records for 2", cellsync_add(device, PHOTOS, 2, 3, "{\"records\": []}", &answer));
}

static void close_and_export(const CellsyncDevice *device, const char *folder) {
    EXPECT(OK, "{}", cellsync_close(device, &answer));
    EXPECT(OK, "{}", cellsync_close(device, &answer));
    EXPECT(CLOSED, "closed", cellsync_search(device, QUERY, 3, NULL, &answer));
    EXPECT(CLOSED, "closed", cellsync_add(device, QUERY, 1, 3, NULL, &answer));
    EXPECT(CLOSED, "closed", cellsync_sync(device, NULL, NULL, NULL, NULL, &answer));

    char file[4096];
    snprintf(file, sizeof file, "%s.jsonl", folder);
    EXPECT(OK, "\"captures\":1,", cellsync_export(folder, file, &answer));
    EXPECT(OK, "{\"faults\":[]}", cellsync_verify(folder, &answer));
}

static void keep_count(void *context, CellsyncProgress progress) {
    *(uint64_t *)context = progress.count;
}

static void sync_and_search(const CellsyncDevice *device) {
    CellsyncCancellation *cancelled = cellsync_cancellation_new();
    cellsync_cancel(cancelled);
    EXPECT(STOPPED, "cancelled", cellsync_sync(device, NULL, cancelled, NULL, NULL, &answer));
    const char *bundle = getenv("CELLSYNC_TEST_BUNDLE");
    EXPECT(STOPPED, "cancelled", cellsync_seed(device, bundle, cancelled, NULL, NULL, &answer));
    cellsync_cancellation_free(cancelled);

    uint64_t count = 0;
    EXPECT(INVALID, "bundle: must not be NULL", cellsync_seed(device, NULL, NULL, NULL, NULL, &answer));
    EXPECT(INVALID, "unusable", cellsync_seed(device, "no such bundle", NULL, NULL, NULL, &answer));
    EXPECT(OK, "\"count\":3,", cellsync_seed(device, bundle, NULL, keep_count, &count, &answer));
    CHECK(count == 3);
    count = 0;
    EXPECT(OK, "\"count\":3,\"pending\":0", cellsync_sync(device, NULL, NULL, keep_count, &count, &answer));
    CHECK(count == 3);

    const char *leak_is_first = "[{\"id\":\"tablet/leak\"";
    EXPECT(OK, "[{\"id\":\"valve\"", cellsync_search(device, QUERY, 3, "{\"k\": 1}", &answer));
    EXPECT(OK, leak_is_first, cellsync_search(device, QUERY, 3, "{\"filter\": {\"kind\": \"Übersicht\"}}", &answer));
    EXPECT(OK, leak_is_first, cellsync_search(device, NULL, 0, "{\"text\": \"Übersicht\"}", &answer));
    EXPECT(OK, leak_is_first, cellsync_search(device, NULL, 0, "{\"like\": {\"id\": \"valve\"}}", &answer));
    EXPECT(OK, "\"id\":\"pump\"", cellsync_get(device, "{\"id\": \"pump\", \"region\": \"plant\"}", &answer));
    EXPECT(OK, "[{\"value\":\"Übersicht\",\"count\":1}]", cellsync_count(device, "{\"by\": \"kind\"}", &answer));
}

// The BLAKE3 hashes of "abc" and of nothing.
#define PHOTO_NAME "6437b3ac38465133ffb63b75273a8db548c558465d79db03fd359c6cd5bd9d85"
#define UNKNOWN_NAME "af1349b9f5f9a1a6a0404dea36dcc9499bcb25c9adc112b7cc9a93cae41f3262"

static void exchange_files(const CellsyncDevice *device) {
    uint8_t *bytes;
    size_t length;
    EXPECT(OK, PHOTO_NAME, cellsync_put_file(device, (const uint8_t *)"abc", 3, &answer));
    EXPECT(OK, "{}", cellsync_want_files(device, "{\"names\": [\"" UNKNOWN_NAME "\"]}", &answer));
    EXPECT(OK, "\"pending_files\":1,\"wanted_files\":1", cellsync_status(device, &answer));
    EXPECT(OK, "\"pending_files\":0", cellsync_sync(device, "{\"files\": true}", NULL, NULL, NULL, &answer));
    EXPECT(OK, "\"found\":true", cellsync_file(device, PHOTO_NAME, &bytes, &length, &answer));
    CHECK(length == 3 && !memcmp(bytes, "abc", 3));
    cellsync_file_free(bytes, length);
    EXPECT(OK, "\"found\":false", cellsync_file(device, UNKNOWN_NAME, &bytes, &length, &answer));
    CHECK(bytes == NULL && length == 0);
    cellsync_file_free(bytes, length);

    EXPECT(INVALID, "no file's name", cellsync_file(device, "../identity", &bytes, &length, &answer));
    EXPECT(INVALID, "bytes: must not be NULL", cellsync_file(device, PHOTO_NAME, NULL, &length, &answer));
    EXPECT(INVALID, "bytes: must not be NULL", cellsync_put_file(device, NULL, 3, &answer));
}

int main(int argc, char **argv) {
    const char *url = getenv("CELLSYNC_URL"), *token = getenv("CELLSYNC_TOKEN");
    CHECK(argc == 2 && url && token);
    const char *folder = argv[1];
    char options[4096];
    snprintf(options, sizeof options, "{\"cloud\": [\"%s\"], \"token\": \"%s\", \"auto_sync\": false}", url, token);

    CellsyncDevice *device, *second;
    EXPECT(OK, "{}", cellsync_open(folder, options, NULL, NULL, &device, &answer));
    EXPECT(IN_USE, "already open", cellsync_open(folder, options, NULL, NULL, &second, &answer));
    work_offline(device);
    pass_bad_arguments(device, folder);
    close_and_export(device, folder);
    cellsync_device_free(device);

    EXPECT(OK, "{}", cellsync_open(folder, options, NULL, NULL, &device, &answer));
    sync_and_search(device);
    exchange_files(device);
    cellsync_device_free(device);
    printf("cellsync %s has synced and searched\n", cellsync_version());
    return 0;
}
