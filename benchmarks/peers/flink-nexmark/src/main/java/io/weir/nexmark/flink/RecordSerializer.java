package io.weir.nexmark.flink;

import java.io.IOException;
import java.io.Serializable;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.TypeSerializerSchemaCompatibility;
import org.apache.flink.api.common.typeutils.TypeSerializerSnapshot;
import org.apache.flink.core.memory.DataInputView;
import org.apache.flink.core.memory.DataOutputView;

/** A serializer of an immutable record, without the reflection of Flink's POJO serializer. */
final class RecordSerializer<T> extends TypeSerializer<T> {
  private static final long serialVersionUID = 1;

  interface Writer<T> extends Serializable {
    void writeRecord(T record, DataOutputView output) throws IOException;
  }

  interface Reader<T> extends Serializable {
    T readRecord(DataInputView input) throws IOException;
  }

  /** Identifies a serializer by its record class. */
  public static final class Snapshot<T> implements TypeSerializerSnapshot<T> {
    private String className;

    @Override
    public int getCurrentVersion() {
      return 1;
    }

    @Override
    public void writeSnapshot(DataOutputView output) throws IOException {
      output.writeUTF(className);
    }

    @Override
    public void readSnapshot(int version, DataInputView input, ClassLoader loader)
        throws IOException {
      className = input.readUTF();
    }

    @Override
    public TypeSerializer<T> restoreSerializer() {
      return RecordTypes.findSerializer(className);
    }

    @Override
    public TypeSerializerSchemaCompatibility<T> resolveSchemaCompatibility(
        TypeSerializerSnapshot<T> previous) {
      return restoreSerializer().equals(previous.restoreSerializer())
          ? TypeSerializerSchemaCompatibility.compatibleAsIs()
          : TypeSerializerSchemaCompatibility.incompatible();
    }
  }

  final Class<T> type;
  private final Writer<T> writer;
  private final Reader<T> reader;

  RecordSerializer(Class<T> type, Writer<T> writer, Reader<T> reader) {
    this.type = type;
    this.writer = writer;
    this.reader = reader;
  }

  @Override
  public void serialize(T record, DataOutputView output) throws IOException {
    writer.writeRecord(record, output);
  }

  @Override
  public T deserialize(DataInputView input) throws IOException {
    return reader.readRecord(input);
  }

  @Override
  public T deserialize(T reuse, DataInputView input) throws IOException {
    return reader.readRecord(input);
  }

  @Override
  public boolean isImmutableType() {
    return true;
  }

  @Override
  public TypeSerializer<T> duplicate() {
    return this;
  }

  @Override
  public T createInstance() {
    return null;
  }

  @Override
  public T copy(T record) {
    return record;
  }

  @Override
  public T copy(T record, T reuse) {
    return record;
  }

  @Override
  public void copy(DataInputView input, DataOutputView output) throws IOException {
    serialize(deserialize(input), output);
  }

  @Override
  public int getLength() {
    return -1;
  }

  @Override
  public TypeSerializerSnapshot<T> snapshotConfiguration() {
    var snapshot = new Snapshot<T>();
    snapshot.className = type.getName();
    return snapshot;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RecordSerializer<?> serializer && type == serializer.type;
  }

  @Override
  public int hashCode() {
    return type.getName().hashCode();
  }
}
