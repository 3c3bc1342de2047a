package io.faro.jobs;

import org.apache.spark.TaskContext;
import org.apache.spark.memory.MemoryConsumer;
import org.apache.spark.memory.MemoryMode;
import org.apache.spark.util.TaskCompletionListener;

/** Competes for a task's execution memory, as a sort does. */
final class TaskMemory extends MemoryConsumer {
  private TaskMemory(TaskContext context) {
    super(context.taskMemoryManager(), MemoryMode.ON_HEAP);
  }

  /** Makes the task's other consumers spill, and returns how much memory it could then acquire. */
  static long measureAvailableBytes(TaskContext context) {
    TaskMemory consumer = new TaskMemory(context);
    long byteCount = consumer.acquireMemory(1L << 40);
    consumer.freeMemory(byteCount);
    return byteCount;
  }

  /** Leaves no memory to other consumers until the task ends. */
  static void holdAvailableBytes(TaskContext context) {
    TaskMemory consumer = new TaskMemory(context);
    long byteCount = consumer.acquireMemory(1L << 40);
    context.addTaskCompletionListener(
        (TaskCompletionListener) ignored -> consumer.freeMemory(byteCount));
  }

  @Override
  public long spill(long size, MemoryConsumer trigger) {
    return 0;
  }
}
