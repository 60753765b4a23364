// Adds a capture, syncs with the cloud at CELLSYNC_URL, and searches. Its argument is the tablet's folder.
//
// It needs no package. In a Flutter app, generate the declarations from cellsync.h with ffigen,
// allocate with package:ffi, and make every call but a search in `Isolate.run`, since calls block.

import 'dart:convert';
import 'dart:ffi';
import 'dart:io';

typedef Text = Pointer<Uint8>;
typedef Answer = Pointer<Text>;

final cellsync = DynamicLibrary.open('libcellsync_c.so');
final open = cellsync.lookupFunction<
    Int32 Function(Text, Text, Pointer, Pointer, Pointer<Pointer>, Answer),
    int Function(Text, Text, Pointer, Pointer, Pointer<Pointer>, Answer)>('cellsync_open');
final add = cellsync.lookupFunction<
    Int32 Function(Pointer, Pointer<Float>, Size, Size, Text, Answer),
    int Function(Pointer, Pointer<Float>, int, int, Text, Answer)>('cellsync_add');
final search = cellsync.lookupFunction<
    Int32 Function(Pointer, Pointer<Float>, Size, Text, Answer),
    int Function(Pointer, Pointer<Float>, int, Text, Answer)>('cellsync_search');
final sync = cellsync.lookupFunction<
    Int32 Function(Pointer, Text, Pointer, Pointer, Pointer, Answer),
    int Function(Pointer, Text, Pointer, Pointer, Pointer, Answer)>('cellsync_sync');
final freeDevice =
    cellsync.lookupFunction<Void Function(Pointer), void Function(Pointer)>('cellsync_device_free');
final freeAnswer =
    cellsync.lookupFunction<Void Function(Text), void Function(Text)>('cellsync_answer_free');

@Native<Pointer Function(Size)>()
external Pointer malloc(int bytes);
@Native<Void Function(Pointer)>()
external void free(Pointer block);
@Native<Size Function(Text)>()
external int strlen(Text text);

/// The native memory of one call's arguments.
class Arguments {
  final blocks = <Pointer>[];

  Pointer<T> allocate<T extends NativeType>(int bytes) => (blocks..add(malloc(bytes))).last.cast();

  Pointer<Float> floats(List<double> values) =>
      allocate<Float>(sizeOf<Float>() * values.length)..asTypedList(values.length).setAll(0, values);

  Text text(String value) {
    final bytes = [...utf8.encode(value), 0];
    return allocate<Uint8>(bytes.length)..asTypedList(bytes.length).setAll(0, bytes);
  }

  Text json(Object value) => text(jsonEncode(value));
}

class CellsyncException implements Exception {
  CellsyncException(this.code, this.message);

  /// A CellsyncCode of cellsync.h.
  final int code;
  final String message;

  @override
  String toString() => message;
}

/// Makes a call, and returns its JSON or throws its message.
dynamic call(int Function(Arguments, Answer) function) {
  final arguments = Arguments();
  try {
    final answer = arguments.allocate<Text>(sizeOf<Pointer>());
    final code = function(arguments, answer);
    final text = utf8.decode(answer.value.asTypedList(strlen(answer.value)));
    freeAnswer(answer.value);
    return code == 0 ? jsonDecode(text) : throw CellsyncException(code, text);
  } finally {
    arguments.blocks.forEach(free);
  }
}

void main(List<String> args) {
  final options = {
    'cloud': [Platform.environment['CELLSYNC_URL']],
    'token': Platform.environment['CELLSYNC_TOKEN'],
  };
  late final Pointer device;
  call((c, answer) {
    final opened = c.allocate<Pointer>(sizeOf<Pointer>());
    final code = open(c.text(args.single), c.json(options), nullptr, nullptr, opened, answer);
    device = opened.value;
    return code;
  });
  try {
    final photo = {
      'records': [{'key': 'leak', 'payload': {'kind': 'photo'}}],
    };
    call((c, answer) => add(device, c.floats([0.1, 0.2, 0.9]), 1, 3, c.json(photo), answer));
    call((c, answer) => sync(device, c.json({'timeout_s': 30}), nullptr, nullptr, nullptr, answer));
    final found = call((c, answer) => search(device, c.floats([2, 0, 0]), 3, c.json({'k': 3}), answer));
    for (final hit in found['hits']) {
      print('${hit['id']} ${hit['score']}');
    }
  } finally {
    freeDevice(device);
  }
}
