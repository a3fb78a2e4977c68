// Run by SqsSignatureTest, which starts a broker with authentication and sets the FENCEQ_* variables.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { QueueDoesNotExist, SQS } from '@aws-sdk/client-sqs';
import { NodeHttp2Handler } from '@smithy/node-http-handler';

function createClient(secretAccessKey, requestHandler) {
  assert.match(process.env.FENCEQ_ENDPOINT, /^http:\/\/127\.0\.0\.1:/);
  return new SQS({
    endpoint: process.env.FENCEQ_ENDPOINT,
    region: 'eu-west-1',
    defaultsMode: 'legacy',
    credentials: { accessKeyId: process.env.FENCEQ_ACCESS_KEY_ID, secretAccessKey },
    requestHandler,
  });
}

const sqs = createClient(process.env.FENCEQ_SECRET);

async function createQueue(QueueName) {
  const Attributes = { FifoQueue: 'true', ContentBasedDeduplication: 'true' };
  return (await sqs.createQueue({ QueueName, Attributes, tags: { team: 'payments' } })).QueueUrl;
}

async function receiveMessage(QueueUrl) {
  const { Messages } = await sqs.receiveMessage({
    QueueUrl,
    WaitTimeSeconds: 20,
    MaxNumberOfMessages: 10,
    MessageAttributeNames: ['All'],
    MessageSystemAttributeNames: ['All'],
  });
  assert.equal(Messages.length, 1);
  return Messages[0];
}

test('delivers a batch in order, once per body, with its attributes', async () => {
  const QueueUrl = await createQueue('ordered.fifo');
  const MessageAttributes = { raw: { DataType: 'Binary', BinaryValue: new Uint8Array([0, 255]) } };
  const Entries = ['charge 💳', 'capture', 'capture', 'refund'].map((MessageBody, index) => ({
    Id: `entry-${index}`,
    MessageGroupId: 'account-7',
    MessageBody,
    MessageAttributes,
  }));
  assert.equal((await sqs.sendMessageBatch({ QueueUrl, Entries })).Successful.length, 4);

  for (const expectedBody of ['charge 💳', 'capture', 'refund']) {
    const { Body, ReceiptHandle, MessageAttributes: received } = await receiveMessage(QueueUrl);
    assert.equal(Body, expectedBody);
    assert.deepEqual([...received.raw.BinaryValue], [0, 255]);
    assert.deepEqual((await sqs.deleteMessageBatch({ QueueUrl, Entries: [{ Id: 'a', ReceiptHandle }] })).Failed, []);
  }
  assert.equal((await sqs.receiveMessage({ QueueUrl })).Messages, undefined);
});

test('redelivers a message that was made visible, and rejects its old handle', async () => {
  const QueueUrl = await createQueue('visible.fifo');
  await sqs.sendMessage({ QueueUrl, MessageGroupId: 'account-7', MessageBody: 'charge' });
  const { ReceiptHandle } = await receiveMessage(QueueUrl);
  await sqs.changeMessageVisibility({ QueueUrl, ReceiptHandle, VisibilityTimeout: 0 });
  assert.equal((await receiveMessage(QueueUrl)).Attributes.ApproximateReceiveCount, '2');
  await assert.rejects(sqs.deleteMessage({ QueueUrl, ReceiptHandle }), { Code: 'InvalidParameterValue' });
});

test('lists, purges and deletes a queue', async () => {
  const QueueUrl = await createQueue('managed.fifo');
  assert.deepEqual((await sqs.listQueues({ QueueNamePrefix: 'managed' })).QueueUrls, [QueueUrl]);
  assert.deepEqual((await sqs.listQueueTags({ QueueUrl })).Tags, { team: 'payments' });
  await sqs.sendMessage({ QueueUrl, MessageGroupId: 'account-7', MessageBody: 'charge' });
  await sqs.purgeQueue({ QueueUrl });
  const { Attributes } = await sqs.getQueueAttributes({ QueueUrl, AttributeNames: ['All'] });
  assert.equal(Attributes.ApproximateNumberOfMessages, '0');
  await sqs.deleteQueue({ QueueUrl });
  await assert.rejects(sqs.getQueueUrl({ QueueName: 'managed.fifo' }), QueueDoesNotExist);
});

test('refuses a wrong secret', async () => {
  await assert.rejects(createClient('wrong').listQueues({}), { name: 'SignatureDoesNotMatch' });
});

test('verifies a signature of :authority over HTTP/2', async (context) => {
  const handler = new NodeHttp2Handler();
  context.after(() => handler.destroy());
  await createClient(process.env.FENCEQ_SECRET, handler).listQueues({});
  await assert.rejects(createClient('wrong', handler).listQueues({}), { name: 'SignatureDoesNotMatch' });
});
