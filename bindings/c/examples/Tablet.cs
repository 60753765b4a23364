// Adds a capture, syncs with the cloud at CELLSYNC_URL, and searches. It needs C# 12.
// Its argument is the tablet's folder.

using System.Runtime.InteropServices;
using System.Text.Json;
using System.Text.Json.Nodes;
using static System.Runtime.InteropServices.UnmanagedType;

using var device = Device.Open(args[0], new
{
    cloud = new[] { Environment.GetEnvironmentVariable("CELLSYNC_URL") },
    token = Environment.GetEnvironmentVariable("CELLSYNC_TOKEN"),
});
device.Add([0.1f, 0.2f, 0.9f], "leak", new { kind = "photo" });
device.Sync(new { timeout_s = 30 });
foreach (var hit in device.Search([2, 0, 0], new { k = 3 })["hits"]!.AsArray())
    Console.WriteLine($"{hit!["id"]} {hit["score"]}");

sealed class CellsyncException(int code, string message) : Exception(message)
{
    /// <summary>A CellsyncCode of cellsync.h.</summary>
    public int Code => code;
}

// A SafeHandle isn't freed while a call is using it.
sealed class Device() : SafeHandle(0, ownsHandle: true)
{
    public static Device Open(string folder, object options)
    {
        Take(cellsync_open(folder, Json(options), 0, 0, out var device, out var answer), answer);
        return device;
    }

    public JsonNode Add(float[] vector, string key, object payload)
    {
        var request = Json(new { records = new[] { new { key, payload } } });
        return Take(cellsync_add(this, vector, 1, (nuint)vector.Length, request, out var answer), answer);
    }

    public JsonNode Search(float[] vector, object request) =>
        Take(cellsync_search(this, vector, (nuint)vector.Length, Json(request), out var answer), answer);

    public JsonNode Sync(object request) =>
        Take(cellsync_sync(this, Json(request), 0, 0, 0, out var answer), answer);

    public override bool IsInvalid => handle == 0;

    protected override bool ReleaseHandle()
    {
        cellsync_device_free(handle);
        return true;
    }

    static string Json(object value) => JsonSerializer.Serialize(value);

    // Frees a call's answer, and returns its JSON or throws its message.
    static JsonNode Take(int code, nint answer)
    {
        var text = Marshal.PtrToStringUTF8(answer)!;
        cellsync_answer_free(answer);
        return code == 0 ? JsonNode.Parse(text)! : throw new CellsyncException(code, text);
    }

    const string Library = "cellsync_c";

    [DllImport(Library)]
    static extern int cellsync_open([MarshalAs(LPUTF8Str)] string folder, [MarshalAs(LPUTF8Str)] string options,
        nint seedWatcher, nint context, out Device device, out nint answer);

    [DllImport(Library)]
    static extern int cellsync_add(Device device, float[] vectors, nuint count, nuint dim,
        [MarshalAs(LPUTF8Str)] string request, out nint answer);

    [DllImport(Library)]
    static extern int cellsync_search(Device device, float[] vector, nuint dim,
        [MarshalAs(LPUTF8Str)] string request, out nint answer);

    [DllImport(Library)]
    static extern int cellsync_sync(Device device, [MarshalAs(LPUTF8Str)] string request,
        nint cancellation, nint watcher, nint context, out nint answer);

    [DllImport(Library)]
    static extern void cellsync_device_free(nint device);

    [DllImport(Library)]
    static extern void cellsync_answer_free(nint answer);
}
